# A cancelled ID was later called refused

**Found by** the test of all features together, in three of five long rounds. No release had it.

**How it showed.** A `DELETE` overtook its job, and said `cancelled`. The job then came, asked for retired days, and got 422 `refused`. Nothing was charged, but a job's first final state must be its last.

**Cause.** A request that cannot be planned has no single home, so all shards of its range are asked for it. Their record of a cancellation was ignored unless there was only one of them, since another shard might have the job.

**Fix.** The cancellation counts once every such shard has it. None of them can then have the job.

**Cost.** None.

**Test.** `TestACancellationBindsBeforeItsJobArrives`.
