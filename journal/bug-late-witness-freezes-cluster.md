# After a rollback, mounting a late disk can freeze every group

**Found by** the tester of the fixes to disks and rollbacks.

**How it shows.** A machine is restored unnoticed. The node that knows better starts before its disk is mounted, and the cluster heals. When the disk is mounted, the catalog and the shards are called frozen.

**Cause.** The node leaves the folder that has its votes, as the two others can spare it. Its disk then exposes the restored machine, which sets its data aside, and one voter of three is left.

**Open.** No fix was tried. The exposure could wait until the node votes again, but the restored machine would sell budget meanwhile. Nothing is lost: unmount the disk, restart the node, wait for health, and mount it again.

**Test.** `test/known/cases/late-witness-freezes-cluster.py`, which is expected to fail.
