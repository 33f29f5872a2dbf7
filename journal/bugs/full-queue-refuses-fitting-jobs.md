# A full queue turned away its analyst's jobs that would not have waited

**Found by** a trial of the ledger's fixes, once the limit on waiting jobs was divided among the shards. On 40 shards, 208 long queries that waited made a job that fitted on another dataset get 429, and a free one too.

**Cause.** The home asked whether the queue was full before it knew whether the job would wait.

**Fix.** With a full queue, a job that is free or fits at its home first asks its other shards, and holds and claims nothing. It gets 429 if it would have to wait, and otherwise runs as any other.

**Test.** `TestAFullQueueTurnsAwayOnlyJobsThatWouldWait`. In the trial's script both jobs now get 200.

**Cost.** One more round for a job that arrives at a full queue. One that loses a race after that round gets 429 with its ID claimed.

**Tried first.** Trying the job at once, and refusing its analyst's wide jobs for 10 seconds after one was turned down, to bound the claims logged. One retried job then shut out 23 of 25 that fitted, and its 429 bound its ID.
