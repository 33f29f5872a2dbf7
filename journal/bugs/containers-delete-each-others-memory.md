# Containers that shared `/dev/shm` deleted each other's marks

**Found by** a trial of disks and upgrades.

**How it showed.** Three nodes on one host each saw only their own folders. All were stopped and two started, and the shard waited four minutes as after a boot.

**Cause.** A starting node tidied away the marks of nodes whose mark files it could not see.

**Fix.** It tidies only a folder with over 512 files, as on a machine that runs tests. A mount namespace's number could not tell containers apart, since it is given out again.

**Test.** `TestTheMarkOfAStoppedNodeInAnotherContainerIsKept`.
