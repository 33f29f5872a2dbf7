# After a rollback, mounting a late disk froze every group

**Found by** a trial of the fixes to disks and rollbacks.

**How it showed.** A machine is restored unnoticed. The node that knows better starts before its disk is mounted, and the cluster heals. When the disk was mounted, the catalog and the shards were called frozen.

**Cause.** The node leaves the folder that has its votes, as the two others can spare it. Its disk then exposes the restored machine, which sets its data aside, and one voter of three is left.

**Fix.** The node keeps the folder open that it has left. If a group has no majority without the replica there, and none would lose one, it goes back until the cluster can spare it again. The manual had the operator do just that.

**A second bug** showed in the test: the groups thawed, and the lost charges were never put back. The replica on the disk was no member any more, and was deleted on the word of one that had just taken a snapshot, and so could
not compare their logs. A replica whose end is [in doubt](../proven-rollback.md#the-last-50-ms) now keeps its state when it is dismissed, as it does for a snapshot, and waits as long for a confession.

My first version went back at once, and lost the charges in one run of over a hundred: the confession had not been saved. With the looks at the disk 40 times as frequent, that was 4 runs of 6. The node now stays for three seconds, and it was none of 24.

**Not built.** Putting the exposure off until the node votes again would have it follow a leader that it knows to be rolled back. Reading the peers' marks from the mounted disk first would send the confession to the wrong replica.

**Cost.** A dismissed replica may be deleted a second or so later. The folder is forgotten if the process ends, so an operator who restarts the node must still unmount the disk.

**Test.** `TestALateDiskThatExposesARollbackFreezesNothing`.
