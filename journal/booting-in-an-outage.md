# Machines that boot while the vault is out of reach

## The problem

Replicas that had all booted [vouched for each other](rollback-or-reboot.md), since only a minority was taken to be restored. With a vault, the leader's first reading then exposed a whole cluster that was put back from a backup.
But if the vault was away, the old copies served. They charged nothing, yet they [honoured revoked tokens and gave a paid ID another answer](bugs/old-copies-serve-in-an-outage.md).

## The rules

They apply only to a node that knows of a vault.

1. **Until the vault has answered, a replica that has booted counts only peers that are confirmed.** So no group elects a leader while most of its replicas could be a backup.
2. **Once it has answered, they vouch for each other as before.** A group that is behind then elects a leader, which is fenced and says so.
3. **A leader that was elected on the vault's answer says nothing until it has compared its own log with the record.** That covers a vault which fails between the two readings.
4. **A node that has booted accepts no token until its copy of the catalog is checked.** Either a leader has vouched for the copy since, or the copy has the version in the catalog's record. The same holds with no boot on a node whose replica of the catalog is fenced. The status and the metrics are exempt, since they say what the node waits for.
5. **A leader that may not use its allowance keeps back refusals and free answers,** as one with no allowance does.

Rules 1 and 4 are saved in the record of the boot, so a restart of the process neither ends nor repeats a wait. `ration disk vouch` and `never_rolled_back` end every such wait, on the operator's word.

## The argument

Take a change that was confirmed. The catalog's record has it, and [so has the record of each shard that enforces it](salvage-with-a-vault.md#a-change-binds-once-each-shard-has-shipped-it).
A majority of each group had the entry, and every machine that has forgotten it has booted since.

- If a group serves before the vault answers, each booted voter has found half of the voters to be confirmed, and no further on than the leader. One of those was in that majority, so the leader has the entry.
- If it serves afterwards, its leader has compared its log with a record that is no older than the boot. So it has the entry, or is fenced.
- A copy of the catalog passes rule 4 only on the word of such a leader, or of the record itself.

## What it costs

| Event | Before | Now |
|---|---|---|
| Processes restart in an outage | Paid answers, balances and revocations go on. | The same |
| A minority boots in an outage, and the rest are up | The same | The same |
| Most machines boot in an outage, as after a power cut | The same | Nothing but the status, until the vault is back or an operator vouches |
| Most machines boot, and the vault is lost for good | Rebuild it. | Vouch, and then rebuild it. |
| A node boots while the catalog has no leader | It serves from its copy. | It does once it has read one record, and not at all in an outage. |
| The vault hangs under an allowance | Free answers and refusals go on. | They wait with the paid ones, until a call has failed. |

New answers were barred in the third row already, since a leader that has not read the vault may not use an allowance.

## Options that lost

| Option | Why |
|---|---|
| Pause each leader that has not read the vault since its process started | Every restart in an outage would stop retries of paid answers, although the mark in memory shows that nothing was restored. |
| Pause only a leader whose own machine has booted | Two restored nodes would hand the group to a third that was down during the change. |
| Confirm no replica that lacks the vault's head | Written, and useless: the new leader's first entry has a later term than the head. |
| Elect nobody who lacks the vault's head | It is simpler, but only a leader tells a rollback from a restore that has replaced the group. |

## What is left

A snapshot with memory that [hides its lost time](lost-time.md#what-is-left) is no boot, so in an outage it still serves what it has. So does a booted group whose vault answers, but has lost that group's record: nothing is left to compare with.
Rule 3 lasts only as long as the process, so it misses a vault that answers once and fails, if the leader also restarts.
