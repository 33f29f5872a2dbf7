# An outdated replica on a mount point kept its node from its disk

**Found by** a trial of disks and upgrades.

**How it showed.** Two disks of three were late for a second time, and their mount points still had what the first time wrote. They were mounted, and the shard stayed frozen until a restart.

**Cause.** Each node took its old replica for a vote that the group needed. Only a leader dismisses a replica, and there was none.

**Fix.** A replica is no vote if one that has got further does not have it as a member.

**Test.** `TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt`.
