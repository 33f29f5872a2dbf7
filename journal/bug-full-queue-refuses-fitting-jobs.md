# A full queue turned away its analyst's jobs that would not have waited

**Found by** the tester of the ledger's fixes, once the limit on waiting jobs was divided among the shards. On 40 shards, 208 long queries that waited made a job that fitted on another dataset get 429, and a free one too.

**Cause.** The home asked whether the queue was full before it knew whether the job would wait.

**Fix.** With a full queue, a job is still tried if it is free or fits at its home. It gets 429 if the try would leave it waiting.

**Test.** `TestAFullQueueTurnsAwayOnlyJobsThatWouldWait`. In the tester's script both jobs now get 200.

**Cost.** A job that another shard turns down has claimed its ID by then, so only the same request can use that ID. To bound those claims, the analyst's jobs across shards get 429 untried at that home for the next 10 seconds, while the queue stays full.
