# A vault whose writes took over five seconds starved jobs across shards

**Found by** a tester of the new default allowance. With every write delayed by 7 or 8 seconds, a job on two shards had not run after 200 seconds.

| Cause | Fix |
|---|---|
| Each write of a record was given up after 5 seconds. | A write gets twice the time of the last one, from 5 to 30 seconds. |
| A yes waited 10 seconds in all, but needs two writes: the one under way, and its own. | It waits 10 seconds for each. The home waits as long as the holds may last, which is still under 30 seconds. |
| An abort left only once *all* applied entries were shipped, which on a slow vault is never. The job's own old hold then kept it out. | A leader remembers an index by which a withheld abort was logged, and tells it once that is shipped. Every restore then has the abort. |
| After one failure, a job always took its holds one shard at a time, and gave up after 14 seconds. Many shards on a quick vault could do that too. | After that it asks them together. A wait for the vault no longer counts as a clash. |

**Result.** In one run with writes of 7 seconds, the job was answered after 69 seconds. With writes of 8 seconds and a steady stream of narrow jobs, it had not run after four minutes.

**Still open.** Such a vault counts as out of reach for most of each write, and a job starts only while it is in reach of all its shards. So it can still wait without a bound on busy shards, or if a write takes over 10 seconds.
A hold also stays while its home cannot write at all: [no way to free it is safe](../default-allowance.md#holds-in-an-outage).

**Cost.** After slow writes, one that hangs is noticed up to 25 seconds later. A request about a job can get 503 while its attempt waits.

**Tests.** `TestAStoreWhoseWritesAreAllSlowIsWaitedFor`, `TestAWideJobRunsOverAVaultThatTakesSecondsForEachWrite`, `TestAShippedAbortLeavesThoughLaterEntriesAreNotShipped` and `TestAJobWhoseOrderedHoldsTakeTooLongAsksItsShardsTogether`.
