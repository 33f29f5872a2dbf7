# Nodes whose disks the catalog had yet to note could be removed with the last copies

**Found by** reading: it is what [an earlier fix](remove-after-healthy-on-late-disks.md) left open.

**How it shows.** Twelve nodes of 18 are drained, and resumed while another is down. They take answers, and within seconds start again without their disks. The cluster turns healthy, and all twelve
are drained and removed with no `--lose`. In four runs, 15 to 35 paid answers of 60 were gone. If the disks go 15 seconds later, every removal is refused and no answer is lost.

**Cause.** A node took answers on any disk, and the catalog heard of disks only when the cluster settled, or at its leader's next look. A disk that came and went in between was never missed.
The same held for a disk between two stays on a known one, and for every disk at the first start after 0.2.0.

**Fix.** One rule: a node stores an answer, or vouches for one, only on a disk that the catalog lists. The node has its disk listed itself, and the leader's look for first disks is gone.
Release 0.2.0 listed none, so its nodes start with an entry that stands for their first disk, and the mark file shows whether they are on that.

A disk that takes another's place is listed only when it is offered answers. Otherwise a power cut after which every node started before its mount would have left each removal needing `--lose` for good.

**Not built.** Counting every other disk in the mark file has that same false alarm. A file of the disks that took answers, beside the mark, would be a new format, and a dead node cannot report it.

**Cost.** A node on a new disk refuses answers for about 100 ms, or for as long as the catalog has no majority, and others stand in. The catalog's entry for settling has one more field.
A node of 0.2.0 that was upgraded without its disk and also without its mark was taken to be on its first disk, until [a later fix](upgrade-hides-late-disks.md).

**Test.** `TestANodeIsNotRemovedWithoutADiskThatTookAnswersForAMoment` and `TestTheDisksOfAnEarlierReleaseAreAwaitedUnlisted`. In the first case, all twelve removals are now refused.
