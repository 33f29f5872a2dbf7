# Mounting two late disks froze a healthy cluster

**Found by** a trial of the fixes to disks and membership. Two nodes in turn had healed onto their bare mount points. When the disks came, both left the folders that had their votes at once, and the manual said to delete those. [The fix for late mounts](start-before-mount.md) caused it.

**Cause.** A node went to a newly mounted disk at once, whatever its present folder held.

**Fix.** It waits until its groups have a majority without it and the copies have settled, and says that it is leaving before it asks, so no other counts on it. The manual says to delete nothing until the cluster is healthy.

**Test.** `TestNodesGoBackToTheirDisksOneAtATime`. An operator who restarts both nodes at once still stops the shard, until the disks are unmounted again. With under three replicas, a node that has a vote stays until it is restarted.
