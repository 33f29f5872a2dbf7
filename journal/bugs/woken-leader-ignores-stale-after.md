# A leader that woke cut off took its copy for fresh

**Found by** a trial of leads in the core. With `catalog_stale_after: 10s` it served a revoked token for a whole new period. One run of the case on the code just before this fix did not show it, though the test below did.

**Cause.** The catalog's leader vouched for its copy on every turn. Raft counts ticks, so a leader that wakes believes for a while that it leads.

**Fix.** After a gap between turns, and after an election, it vouches only once a barrier of its own has committed. A barrier every second would need no such rule, but an idle cluster would write for ever and trim the log by which a rollback is noticed.

**Test.** `TestALeaderThatWakesVouchesForNothingUntilItHasCommitted`. It costs one entry for each election or pause.
