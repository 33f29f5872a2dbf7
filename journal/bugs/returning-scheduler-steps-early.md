# A scheduler that returned could make a step half a period early

**Found by:** A trial of the ledger's fixes.

**How it showed:** With five outages of the newest day's shard, a day opened at 1/76 of its cap a day, where 1/90 is promised.

**Cause:** The fix for `unlocking-stops-with-newest-shard` ignored a second step only within half a period.

**Fix:** It is ignored within a whole period.

**Test:** `TestTwoSchedulersUnlockNoFasterThanOne` in `internal/ledger/leader`.

**Cost:** A change of scheduler can delay the other shards' next step by up to a period.
