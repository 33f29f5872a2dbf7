# One frozen shard ended all exports, removals and revocations

**Found by:** The outside checks of release 0.2.0.

**How it showed:** Exports of datasets with no day on that shard failed, and so did revocations.

**Cause:** Each waited for every shard.

**Fix:** They wait only for the shards that they need and that can still answer. The fix is part of [the work that was kept](../unreleased-work.md).

**Test:** `TestAFrozenShardEndsNeitherRevocationsNorExportsOfOtherDays`.
