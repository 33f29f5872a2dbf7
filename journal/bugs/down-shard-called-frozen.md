# A shard whose nodes were only down was called frozen

**Found by** a trial of the operator's tools. Once its three nodes were marked lost, status said that it had lost its disks, and the alert paged.

**Cause.** With no replica reporting, it was judged by where it is wanted, which had moved to nodes that never had it.

**Fix.** Nothing is frozen while the silent nodes are enough to be its majority.

**Test.** `TestAShardIsNotFrozenWhileSilentNodesMayHaveItsMajority`. While that many nodes are silent, a shard that is truly frozen only "has no leader".
