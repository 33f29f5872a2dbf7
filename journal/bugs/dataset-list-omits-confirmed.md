# A list of datasets left out one that was confirmed

**Found by** a trial of the fixes for stale copies. A node with its shard's majority, and not the catalog's, listed the datasets without the newest.

**Cause.** [The shards vouch](../stale-copies.md) for that list, and a dataset's creation did not wait for any of them.

**Fix.** The whole list needs the catalog's majority. The shards vouch for one dataset, or for the list of those with loaded days, which the console falls back on.
A first fix made the creation wait for a shard. It was taken back, since a dataset could then not be created while the shards were down, which a test of forks does.

**Test.** `TestTheShardsVouchOnlyForDatasetsWithDays`.
