# Founding a cluster once

## The problem

Each group was founded by its own first nodes, if they all said that they were blank. [Lost disks](lost-disks.md) argued that a
group with a leader is safe while one of those nodes keeps its data or its mark. That is true, and misses that groups move. Drain a
shard's three first nodes, reinstall them as the manual says, and they found it again beside the real one. A script did so with no
fault at all, and spent a cap twice. The simulator replaced one machine in a run at most, so it could not have seen this.

## Options

Only the last was built. The others fail on paper.

| Option | Why not |
|---|---|
| Ask the catalog before founding a shard | The catalog's own group has the same hole. |
| A one-time ticket in the configuration | A machine is reinstalled from that configuration, ticket and all. |
| All first nodes agree, and each group then founds itself as before | Between the two steps there is a founded cluster with unfounded groups. After a crash that is the same state as a lost shard. |
| **One charter that names the first nodes' disks** | Chosen. |

The charter is one write on node 1. Every group's first members follow from it, as their replica IDs are made from the disks' IDs.
So there is no second step to lose: any node that has the charter can finish the founding for any other, at any later time, and a
reinstalled machine that is handed the same charter finds that it doesn't name its disk. The cost is that a new cluster waits for
all of its first nodes, and not only for a group's.

A node's word that it is blank lasts two seconds. Otherwise a machine that was reinstalled while node 1 waited for a third would be
named under a disk that no longer exists.

## When every first node forgets

Nothing inside those machines can tell this from the first start. Two things outside them can. `ration cluster add` is the only way
for the ledger to leave the first nodes, and it has the folder of `ration init` in hand, so it marks every configuration there. And
each message carries its founding's lineage, so a younger founding stops on meeting an older one. Waiting a few seconds before every
founding, in the hope of a call from an added node, would have slowed each first start and guaranteed nothing.

## The stale witness

A node used to give up its whole disk whenever a peer remembered a mark that the disk did not cover. But a restored machine may since
have rejoined, and be sound. A second restored machine then accused it truly, of something that no longer mattered, and two of three
replicas were gone. Three changes:

- A replica that has been removed never joins again under its old ID.
- An accusation counts only against replicas that are older than the point where the disk left that mark's history.
- A challenge also lists the node's voters as the challenger has applied them. A voter newer than the node's own replica shows an old
  disk even to a peer that never saw that disk, so two restored machines no longer outvote a newer one.

My first estimate of the point of the fork was the last boot before the mark. That is safe, and the simulator's seed 16466, the only
failure in 44,000, showed it to be too late: a machine that was rolled back, rejoined and restarted gave up a sound replica while
another was damaged. It is now exact when the disk knows the mark's boot. When it doesn't, and has restarted since the rollback, it
can still be too late. Making that exact needs every peer to store every disk's list of boots, which they now do: see `simulation.md`.

## What the simulator catches

| Planted bug | First caught at seed |
|---|---|
| A disk that the charter doesn't name creates a first replica | 1 |
| The founder goes ahead without every first node's answer | 128 |
| An emptied disk counts as blank | 128 |
