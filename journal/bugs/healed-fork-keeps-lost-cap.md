# After a fork healed, a new dataset had a lost one's cap

**Found by** a trial of the operator's tools. It sold 45 under a cap of 1. In a variant, a surviving load never reached the shard.

**Cause.** A shard follows the catalog by version, and knows a dataset by number. One that was not rolled back kept the lost history, and the catalog gave its numbers out again.

**Fix.** Healing adds the lost users and datasets again in their places, and uses up the lost versions. Each shard then drops its loads and revocations, and logs them anew. A dataset that took a lost one's number before that is closed if its cap is lower. Lowering a shard's cap in place was the other way, but spend may already be past it.

**Test.** `TestAShardLeavesTheHistoryThatTheCatalogLost`. Between the rollback and the healing, a shard can still act on the lost history.
