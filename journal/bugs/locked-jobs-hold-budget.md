# A stream of jobs with a locked day kept another day held

**Found by** a trial of the core.

**How it showed.** One analyst sent wide jobs with no patience, whose oldest days were locked. Each expired, free. Another's job on an unlocked and untouched day expired beside them.

**Cause.** [The earlier fix](refused-jobs-hold-budget.md) vetted an analyst's jobs only after a refusal for good. A job that a shard found merely short still held on the others first, and those holds overlapped without end.

**Fix.** Any new job across shards that is not charged at once has its analyst's new jobs vetted for 10 seconds. A job that a pass has granted is never vetted, since the pass has just done that.

**Test.** `TestJobsWithALockedDayKeepNobodyFromAnother`.

**Cost.** One more round trip for those analysts' new jobs across shards.
