# A node that was added and not installed kept others from their disks

**Found by** a trial of the fixes to disks and membership. Two late disks were mounted, and the shards that waited for them stayed frozen. [Going back one node at a time](mounting-late-disks-freezes-shard.md) caused it.

**Cause.** A group that was moving to the new node counted as unable to spare a member.

**Fix.** It can if it has a leader, and its other sound voters are a majority.

**Test.** `TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt`. Part of this fix [was undone](leaderless-shard-lets-nodes-hide-days.md), as it could hide copies.
