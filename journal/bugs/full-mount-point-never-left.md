# A node that had filled its mount point never went back to its disk

**Found by** a trial of the fixes to disks and membership. Status said that its disk was full, while `data_dir` had room. [Going back one node at a time](mounting-late-disks-freezes-shard.md) caused it.

**Cause.** Its own folder's fault counted as a reason why the cluster could not spare it.

**Fix.** A node whose folder fails does not wait for the copies to settle.

**Test.** `TestANodeLeavesAHiddenFolderOnlyIfTheClusterCanSpareIt`. Part of this fix [was undone](leaderless-shard-lets-nodes-hide-days.md), as it could hide copies.
