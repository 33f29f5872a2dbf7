# A lost dataset whose number was taken could be sold again

**Found by** a trial of the fixes to disks and membership. The report said only that its creation was lost. Created again, it sold 1.8 under a cap of 1.

**Cause.** Healing brought back only datasets whose numbers were free, and spoke only of a lower cap.

**Fix.** The lost name is kept, and closed for good. The report names every dataset that has a lost one's number.

**Test.** `TestAShardLeavesTheHistoryThatTheCatalogLost`. What was left of the lost dataset's budget is gone.
