# A list of datasets left out one that was confirmed

**Found by** the tester of the fixes for stale copies. A node with its shard's majority, and not the catalog's, listed the datasets without the newest.

**Cause.** [The shards vouch](stale-copies.md) for that list, and a dataset's creation did not wait for any of them.

**Fix.** It succeeds once one shard has logged it. The list asks them all. With no shard in reach it fails with `not_in_force`, and the dataset exists.

**Test.** `TestADatasetThatNoShardKnowsIsNotConfirmed`.
