# With a vault, the vault decides what happened

## The problem

A replica that finds its committed entries missing from its group keeps its state, and *salvages* it. That was written for clusters with no vault, where every committed charge may have been answered.
With a vault the same code put back what nobody had been told of. [A cap was spent twice](bugs/unreleased-charge-is-put-back.md), and a confirmed dataset was closed for good.

The reverse mistake was in the commands. They called a change binding once each shard had logged it, although [only a shipped entry outlasts a rollback](bugs/revoked-token-spends-after-a-rollback.md).

## The rule for a shard

A lost charge is **gated** if nothing could be released for it before the vault had it. That needs a kept state which has logged that a record had its present allowance, and one of these:

- The allowance is none.
- The charge is the home's, and is wide, a project's, or above its day's logged ceiling. For the last test the day's spend is taken without its holds and without the whole cost of every later charge.

The vault has **kept all** unless one of these signs says otherwise:

1. The catalog has no vault, has rebuilt it, or has healed a fork, since the kept state's version.
2. A gated charge that the histories don't share has a stored answer.
3. The histories share fewer charges than the kept state has noted as shipped. Each note now carries that number.

| The lost charge | The vault has kept all | It may not have |
|---|---|---|
| Gated | Dropped, once the shard has shipped a new entry | Counted and reported. Its job keeps a stored answer, and is otherwise abandoned, with no seed. |
| Not gated | Counted and reported, with its record | The same |

Another home's commit is counted in any case, unless the shard has it or still has its hold.

## The argument

1. The vault holds one chain of entries, and a leader can swap the record only if its log contains the head. So a shard that ships a new entry has every entry that was ever shipped, unless the vault itself went back.
2. A record had the kept state's allowance, so all entries from before that allowance, or before the vault, are shipped. By 1 they are shared. So the lost ones were all logged under that allowance.
3. Under it, a seed, a commit or a balance leaves only for a shipped charge, or for one within the ceilings. Ceilings don't fall under one allowance, and a later charge adds at most its cost. So a gated charge was never within them.
   The fee for lanes adds spend with no charge, but it is taken only after the shard has shipped all earlier entries.
4. By 1 a gated charge that is lost was never shipped, so by 3 nobody was told of it. Its client got 503, and its retry is a new job. That is just what a failover does to an entry that was not committed.
5. Its holds on other shards end as the present home says, which is "aborted". None of them was told of a commit.

If the vault did go back, the charge may have been released, so it counts. But a seed could only make an answer that may never have existed, past the cap. A stored answer is given again, since it reveals nothing new.

**What is left.** Let the vault and a machine go back together, and let the only other node with a charge die after the answer has left, but before it logs the note or the stored answer. That takes up to half a second.
Its disk is then the same as if the write had failed, and so are the vault and the other disks. No rule can count the charge in one run and drop it in the other. Dropping it keeps the cap with a sound vault, which is the case that the promises cover.

## The rule for the catalog

A replica's store says which versions are *published*, and no node's copy or shard has a later one. So salvage takes only the published ones for a lost history. With a sound vault those are all shared, and nothing is reported.
An unpublished revocation is still repeated, since the nodes have been refusing its tokens.

## A change binds once each shard has shipped it

Every command that waits for the shards now waits until each has shipped the entry that logged its version of the catalog. A shard that is rolled back to before that entry is then fenced.
The leader remembers the index of each version, because on a slow vault its newest entry is never shipped.

This costs each such command one more write to the vault. While one shard can't write, the command gets 503 `not_in_force`, although the change is already enforced there. Attaching a vault still waits only for the log, as the first shipment can take minutes.

## Options that lost

| Option | Why |
|---|---|
| Drop every kept state of a cluster with a vault | A vault that went back with the machine, or was rebuilt, would give budget back in silence. |
| Look for the kept state's noted head in the vault | A snapshot replaces the entries before it, so the answer would be "unknown" for any node that was away for long. |
| Count the charge, and only withhold its seed | The ledger would show twice the cap, and fail its audit, for an answer that never existed. |
| Keep the seed if the charge fits the cap | The home can't see the job's days on other shards. |

## Projects

A project's lost charge was put back on three nodes with no vault, in four runs: the project was kept, was ended after the rollback, was lost, or had its number taken by another.
Further jobs then sold exactly the rest of the cap, the retry was answered, and both verifiers passed. [A charge that is put back after the fee for lanes](bugs/recovered-charge-pays-no-fee.md) now pays that too.
