# Two nodes that waited for their disks stopped every merge

**Found by** a tester of the operator's tools.

**How it showed.** Loads stayed unmerged on six nodes, though two nodes that are down stop nothing.

**Cause.** Other nodes stood in only for keepers that were down, and one that waits answers pings.

**Fix.** After a failed try, the nodes that really serve are found, and others stand in for the rest.

**Test.** `TestOtherNodesMergeForKeepersThatWaitForTheirDisks`.
