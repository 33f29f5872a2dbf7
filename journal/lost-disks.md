# Lost and old disks

## The problem

Raft assumes that a replica remembers what it acknowledged. If node B loses its disk and comes back under its old ID while the
leader is away, B and a lagging C elect each other, and a charge whose answer was released is gone.

## Decisions

**The node that holds a replica chooses its ID,** at random, when a leader invites it. No Raft message ever creates a replica, and
one for an unknown ID is answered with "gone". I first planned one ID for each disk. But a node that leaves a group and is later given
it again has also forgotten, on the same disk. With an ID for each replica both cases are one, and neither needs the catalog.

**A lost voter keeps its seat until its successor has caught up,** and they are swapped in one joint change. Removing it first is
simpler, and etcd's habit. With two of five lost, that would commit on two nodes, which is no majority of five to anyone outside.

**A mark names the boot that wrote it.** A plain counter fails: a rolled-back node counts on, and may pass the remembered number before
it meets the peer that remembers. So a disk keeps the first sequence number of each of its boots, and covers a mark only if that
very boot wrote that frame. A peer ignores a new boot until the node has vouched for the old mark. A starting node waits for the peers
that are up, half a second at most. A refused connection counts at once, so the third of five restarts without a pause.

**Founding needs every founding member to say that it is blank:** on its first disk ever, with no vote cast and no leader heard
of. A one-time ticket in the configuration was the alternative. But a lost machine is rebuilt from exactly that configuration, ticket
and all. The cost is that a new cluster waits for all of its first nodes.

**Bad data is moved aside, not deleted,** and all of a node's replicas go together. One flipped bit could be pinned on one group,
but a disk that flipped one is not worth the code.

## The mark's sync: wrong twice

1. *No sync* (4ca4701). I reasoned that a power cut can only leave the mark behind the log, which refuses no honest disk. True, but
   the first test cut the power and then restored an old data folder. The mark had gone back as well, the copy passed, and the
   group gave out a number for the second time.
2. *A sync in the background* (738e0b6), within milliseconds. That passed the test, and I thought the window too narrow to matter.
   The simulator lost a committed entry through it on seed 48099, the only failure in about 50,000: a commit, a power cut on every node, and
   a backup from just before that commit.
3. *A sync before the acknowledgement* (47766df). Syncing the mark in parallel with the log cannot work: a mark one frame ahead would
   mean either a torn write or an old copy, and one guess loses data while the other discards a majority after a power cut.

| Three replicas, two runs each, load average 200 | Background | Before the acknowledgement |
|---|---|---|
| One client, median | 0.80, 0.98 ms | 1.04, 1.04 ms |
| 1,000 clients, 1 group, commits/s | 72,000, 36,000 | 77,000, 84,000 |
| 1,000 clients, 40 groups, commits/s | 91,000, 80,000 | 87,000, 79,000 |

Later, at a load average of 31, one client's median was 0.98 to 1.07 ms, and 0.27 ms on a memory disk. The three nodes' six syncs share one
virtual disk, and they are why an idle commit is not well under a millisecond.

It costs one more sync in each commit's latency, a millisecond on a cloud disk, and nothing that shows in throughput, because
batches grow to fill it. It also deleted a goroutine.

## What is left

A whole machine rolled back, mark included, while no peer that saw a later mark answers within half a second of its start. Peers
save a mark with their next write or within half a second, so one that crashed in that time doesn't know better either.
