# Starting before the disks were mounted froze the cluster for good

**Found by** a trial of the operator's tools. Two of three nodes ran for 3 s on empty mount points, and then set their sound ledgers aside.

**Cause.** An empty folder got a new identity, whose mark overwrote the only one. The true disk then failed its own test.

**Fix.** The mark file keeps the last mark of each of the node's disks. A replica lives on one disk, so a disk with all of its own writes is like a node that was down. An old copy no longer spoils the true disk's mark.

That was not enough on five nodes. A group that had its majority gave the seat to the empty disk, and the peers' sighting of that newer voter made the true disk give up *all* of its groups. A replica's ID now begins with 12 bits of its disk's, so a node can tell a voter on a disk that its mark file knows from a sign of a rollback.

By reading, a disk that was mounted under a running node would have got that node's new files. The node now works inside the folder that it claimed, and starts again when `data_dir` becomes another.

Keeping the old mark only until the new disk joins a group would have failed on five nodes too. Refusing an empty folder would have ended the recovery of a lost disk without an operator.

**Test.** `TestDisksThatComeBackWholeAreKept`, `TestADiskThatWasAwayIsHeldToItsOwnLastMark` and `TestDisksThatAreMountedLateLoseNothing`. The mark file has format 2, and a replica's ID has 28 random bits of its own in place of 40.
