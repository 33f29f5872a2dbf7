# A paid job waited while no keeper had room to merge

**Found by** a tester of full disks, and listed as a known issue.

**Cause.** A scan of over four unmerged periods had them written first, and failed if the disk was full.

**Fix.** It then builds them in memory, up to an eighth of the memory for columns for each dataset.

**Cost.** That memory comes on top of the cache's, while the disk is full.

**What is left.** A job on more unmerged rows than that still waits. Building each segment among the scan's rows would need no room, but would show [work that nobody pays for](../waiting-for-a-tick.md) in every such job.

**Test.** `TestALongScanGoesOnInMemoryIfEveryKeeperFillsAfterACommit`.
