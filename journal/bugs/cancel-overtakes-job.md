# A `DELETE` that overtook its job let it be charged

**Found by:** The outside checks of release 0.2.0.

**How it showed:** The `DELETE` got 404, and the job then ran.

**Cause:** An unknown ID left nothing in the ledger.

**Fix:** A `DELETE` of an unknown ID binds it as cancelled. The fix is part of [the work that was kept](../unreleased-work.md).

**Test:** `TestACancellationBindsBeforeItsJobArrives`.

**Cost:** It needs a majority of every shard.
