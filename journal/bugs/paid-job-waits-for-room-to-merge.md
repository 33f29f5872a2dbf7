# A paid job waited while no keeper had room to merge

**Found by** a tester of full disks, and listed as a known issue.

**Cause.** A scan of over four unmerged periods had them written first, and failed if the disk was full.

**Fix.** It then builds them in memory, up to an eighth of the memory for columns for each dataset.

**Cost.** That memory comes on top of the cache's, while the disk is full.

**Test.** `TestALongScanGoesOnInMemoryIfEveryKeeperFillsAfterACommit`.

## Loads caused it themselves

**Found by** reading how the disks come to be full. A large load's trial asked only for room to rewrite the stored segments of its own days. So a first load needed none, earlier unmerged loads were not counted, and later uploads could take the room.

**Fix.** A node estimates what it owes to all unmerged large loads: the stored segments of their days, and their parcels, less what it has written early. A trial counts that with its own load, and an upload leaves it free.

**Cost.** A load that only just fitted may now be refused, at no charge, since a parcel's size is only a guess at its segments'.

**Tests.** `TestAFirstLoadThatNoKeeperCouldMergeIsRefused` and `TestAnUploadLeavesRoomToMergeTheLoadsBeforeIt`.

## What is left

Other programs, answers and the ledger can still fill every disk between a commit and its merge. A job on more unmerged rows than fit memory then waits. Any one node with room finishes it, as a last resort.

| Way out | Why not |
|---|---|
| Build each segment among the scan's rows | It needs no room, but would show [work that nobody pays for](../waiting-for-a-tick.md) in every such job. |
| Merge into the vault alone, and scan from there | Each job would read whole files among its rows, with the same leak. Applying a large load needs the disk too. Not built. |
| Merge each large load before its commit, as an erasure does | It is exact. But a history in many loads would be [rewritten for each](../first-history.md). |
