# A job paid while its free answer was out of reach

**Found by** a test that failed once in 5,401 jobs, and then by a script.

**How it showed.** With the folder of answers away for a moment, a repeated question paid again. So did an excerpt, and a job whose shared table took over two seconds to read.

**Cause.** A home waited only if its check of an answer met silence. Excerpts and shared tables are read by the job's node, which had no way to ask for a wait.

**Fix.** All three wait two minutes in the home's queue, as `free_answer_unavailable`. A node asks for that with `awaits_free`, which a leader of 0.4.0 ignores. The home retries an answer or an excerpt itself. For a shared table, the job's node does, and each wait counts from logged times. Two of them first used the leader's memory, and a tester kept a job waiting for good by restarting leaders (`TestANewLeaderStartsNoNewWaitForALostAnswer`). A job that had been queued for two minutes, as through an outage, then got no wait at all. So each leader now gives at least 20 seconds from the first failure that it sees (`TestAJobThatHasLongBeenQueuedStillWaitsForALostAnswer`). A 503 in place of the queue would have had each node count its own two minutes.

**Cost.** A question whose answer is really lost is two minutes late, and with less patience it expires. Its reason says how to pay at once. A lost purchase delays jobs only for a node's first two minutes without it. A job with `reuse_only` is refused, as before.

**Open in 0.5.0,** and [closed since](../doubt-never-charges.md). After two minutes the job pays, since promise 5 allows no longer. It also pays for a shared table's answer if its node dies, or could not list the purchases.

**Test.** `TestAJobWaitsForAFreeAnswerThatIsOutOfReach`, `TestAJobWaitsForASharedTableThatIsOutOfReach`, `TestAJobThatAwaitsAPurchasePaysInTheEnd`.
