# Granted jobs behind a slow shard kept others waiting

Found by a trial of the record. With 64,000 wide jobs unlocked while one shard's syncs took 0.8 s, another analyst's job on the sound shard waited over five minutes.

**Cause.** A home started granted jobs in one order for all analysts and datasets. Those that awaited the slow shard filled the 128 places, and then one started in a turn.

**Fix.** Each analyst's jobs that need the same shards stand in a line of their own, and the lines take turns (`leader/granted.go`). With several shards a pass grants together only jobs
that fit in any order, so this changes no outcome of that pass. With one shard the order matters, and there is one line.

Putting the newest grant first was considered and dropped: the next 16,384 jobs of a long queue would have gone ahead again.

**Test.** `TestGrantedJobsThatAwaitASlowShardKeepNoOtherBehindThem`. On six nodes the trial's script still had no answer after 60 s before the fix, and had one within a second in three runs after it.

**Cost.** See [the timings](../cost-of-fixes.md).
