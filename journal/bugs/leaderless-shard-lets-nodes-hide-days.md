# Nodes went back to their late disks together, and hid every copy of some days

**Found by** a trial of the fixes to disks and membership. Eight nodes had healed onto their mount points, and one shard had no leader. When their disks came they all left within seconds, and 50 to 200 days were called lost.

**Cause.** The fixes for [a pending node](pending-node-keeps-disks-hidden.md) and [a full folder](full-mount-point-never-left.md) skipped the wait for copies: if any group had no leader, or the node's own folder failed. Only voters of one group heeded each other's word that they were leaving. By reading, a node whose replicas had stopped also took itself to have no vote.

**Fix.** The exceptions are gone. A node leaves only if no other is leaving, and the others have every copy and their majorities. It only overlooks what its own folder lacks or refuses. Status names a node on a hidden folder, so health means that all have gone back.

Never leaving without a restart would have been shorter, but leaves the same count to an operator who can see less. Carrying the copies over to the other disk would have been a new mechanism, with its own full disks.

**Cost.** While any node in service is down, also one that was added and never installed, the others stay until it is up or counted lost, or until they are restarted. A shard that needs their disks waits as long. With under three replicas it always takes a restart.

**Test.** `TestANodeKeepsToAHiddenFolderWhileAnotherIsDown` and `TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt`.
