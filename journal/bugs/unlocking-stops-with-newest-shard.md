# No day unlocked while the newest day's shard was down

**Found by:** A trial of the ledger and scheduler.

**How it showed:** With that shard away, healthy shards' days stood still, and under DPF-N their jobs waited.

**Cause:** Only the newest day's shard made steps.

**Fix:** The next older shard that is up takes over. Two shards that cannot reach each other may then both make steps, so a shard ignores a second
step for the same period.

**Test:** `TestDaysUnlockWithoutTheNewestDaysShard` and `TestTwoSchedulersUnlockNoFasterThanOne` in `internal/ledger/leader`.

**Cost:** The steps that the absent shard missed are not made up, so its days open that much later.

**Also:** the simulation's planted bug "a home depends on the scheduler" was no longer caught in 20,000 seeds, since the stand-in now ran the
jobs that the home would not. It now takes out both.
