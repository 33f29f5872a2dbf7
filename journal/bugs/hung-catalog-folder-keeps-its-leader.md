# A node whose catalog could not be written kept leading its shard

**Found by** a tester of failing disks.

**How it shows.** The shard took no load, revocation or new analyst's job, although two sound nodes were up.

**Cause.** Only a leader copies the catalog into its shard's log, and only a slow Raft log made a leader hand over.

**Fix.** A write of the catalog that has lasted a second counts in the node's delay as a hung sync does. So the node hands its groups over, and is given none until it has been well for a while.

**Test.** `TestANodeIsSlowWhileAnotherOfItsDisksStallsHoweverQuickItsLog`
