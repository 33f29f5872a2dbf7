# Two shards that made a step apart kept a job that fitted waiting

**Found by:** A trial of the ledger's fixes.

**How it showed:** After a partition of 12 s across a step, a job of 0.02 waited in a healthy cluster while 0.03 was free.

**Cause:** The fix for `unlocking-stops-with-newest-shard` lets each side make the step, from its own demand. Their numbers were then equal, so the
fix for `missed-step-starves-job` saw nothing to catch up.

**Fix:** A pass compares the rates, and not the numbers. If the other shard's number is no lower, the scheduler's shard takes a higher one first.

**Test:** `TestShardsThatMadeOneStepApartComeToAgree` in `internal/ledger/leader`.

**Cost:** The other side's view of the demand in the partition is dropped.
