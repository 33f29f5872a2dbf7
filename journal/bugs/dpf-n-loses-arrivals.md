# Under DPF-N a change of leader lost the last arrivals

**Found by:** A trial of leads in the core.

**How it showed:** Five jobs of 1/N were queued, the leader was stopped, and they waited until somebody else's job arrived.

**Cause:** Arrivals since the last step were only in the leader's memory.

**Fix:** Under DPF-N a new leader counts the waiting jobs that arrived since the last step.

**Test:** `TestArrivalsUnlockThoughTheLeaderChanges` in `internal/ledger/leader`.

This fix and its cost have [since been replaced](dpf-n-arrival-misses-absent-shard.md).

**Cost:** A job that arrived within milliseconds of the last step can unlock its 1/N twice. One that was answered in the last second before the change
unlocks nothing.
