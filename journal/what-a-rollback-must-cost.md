# What a rollback or a lost record must cost

These limits were looked at again for release 0.7.0. Each is either forced, or says what a fix would take.

## An allowance can be spent twice

**Claim.** If a group may release an answer while the vault is out of reach, a rollback of its machines can release that budget again, and forget the job.

**Proof.** Take a backup at t₀, with the vault current. In one run nothing happens until t₁, when the machines boot. In the other the vault is away from t₀ to t₁, a job is answered from the allowance, and the machines are put back at t₁.
From t₁ on, the disks and the vault are the same in both runs. So whatever the first may spend, the second does. ∎

Writing the allowance off at each boot would keep the cap, but each power cut would then cost it for good, and the job would still be forgotten. So the default is no allowance.
What isn't forced is mended: [old copies serve nothing in the outage](booting-in-an-outage.md), and [no charge beyond the allowance is put back](salvage-with-a-vault.md).

## A vault that goes back gives budget back

If the vault and every disk go back together, or the disks are lost, the same two runs apply with no outage. Only a witness can help. A node that has seen a later record makes a restore refuse, and [one that returns with later charges puts them back](salvage-with-a-vault.md#the-rule-for-a-shard).

## A lost record of patients' days

Restoring lost days can [drop frequent patients](bugs/restore-from-a-whole-file-drops-rows.md), [drop the first weeks after a retirement](bugs/restore-forgets-retired-days.md#why-the-cost-stays), or [pass a limit on a steward's wrong word](bugs/short-restore-passes-the-limit-on-days.md).
Each of those pages gives two histories that leave the same catalog and the same file, in one of which a row must be kept, and in the other must not. So once every copy of the record is gone, no rule keeps both every row and the limit.

The only fix is another copy, which is what a vault is. Keeping the record on the catalog's nodes too was weighed, and not built. Three nodes would store all of the cluster's lists of patients, which loads rewrite, and a small cluster would gain nothing.

## Not forced, and still open

- **Some loads that a rollback lost are not regained while the older files are whole.** [Most now are](regaining-loads.md#when-the-older-files-are-whole-too), in one step of the catalog.
- **[A new project can bear a lost project's spend](bugs/lost-users-number.md).** A new user no longer does.
