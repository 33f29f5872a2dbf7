# A snapshot lists its terms

## The problem

With no vault, the only trace of a rollback may be on a node that was away. If it returned so late that the log was trimmed, it took a snapshot, which [showed nothing of the entries between](bugs/rollback-loss-unreported.md).
Unless the restored node was still there to confess, it gave up the lost charges with no report.

## The rule

Each replica's store lists the first index of each of its last 1,024 terms, and a snapshot carries the list. A replica looks up the index of its own last committed entry there. If the term differs, the group has lost that entry, so the replica keeps its state for salvage.

It raises no false alarm, since all of a group's histories agree on a committed entry unless one was lost. It misses no loss within the list: an entry's index and term name its whole history, and a new leader's term comes from its clock, so two histories don't share one.
A store that an earlier release has taken through an election has a list that ends in the wrong term. It then starts a new list.

## What it costs

One write of at most 16 kB for each election, and as much in each snapshot. Earlier releases ignore both.

| Option that lost | Why |
|---|---|
| Keep the state at every snapshot, and compare the charge logs | Each ordinary catch-up would read the shard's whole history. |
| A hash of all entries | A snapshot would need that hash for every index at which a replica may have stopped. |

## What is left

If every other holder of the lost entries loses its disk, [no node has a trace of them](rollback-or-reboot.md#beyond-the-wait-no-fix-is-possible), and no fix is possible.
