# A closed connection left its job to be charged

**Found by** a reader of the manual of 0.4.0, which admitted it.

**How it showed.** A notebook was closed while its query waited for budget. The job stayed in the queue for up to a day, and paid for an answer that nobody read.

**Cause.** Only a request to cancel, or a timeout, ended a wait.

**Fix.** A connection that ends counts as a cancellation, unless another of the user's connections waits for that job. Sending the query again still pays once, since a cancelled job paid nothing.

A tester of that fix sent the query again at once, and the new session joined the job just as the old one cancelled it. A session whose job is cancelled now asks the nodes whether a session gave it up, and if so submits the next one (`TestAQueryThatIsSentAgainOutlivesItsClosedConnection`). A cancellation by command still ends it.

**Cost.** A query that is sent again after a lost connection has lost its place in the queue.

**A node that dies** cancels nothing, so its job still paid. Such jobs now have a mark. Before their home tries one that nobody watches, it asks the nodes whether a connection waits for it, and otherwise leaves it out of passes (`leader/unawaited.go`). At first it cancelled the job, which [hit live connections too](live-connections-job-is-cancelled.md). A job from before the upgrade has no mark, and a node that dies within 15 seconds of its turn still leaves it paid. Trusting only the watches of nodes that are up was tried, and cancelled live queries behind one broken link. A mere look at a job also cancelled it, and now does not (`TestALookCancelsNoJobOfAConnectionBeforeItsTurn`). The rest has a test on real processes (`TestTheJobOfADeadNodesConnectionIsNotCharged`).

Release 0.6.0 replaces that question with [an invitation](../doubt-never-charges.md).

**Test.** `TestClosingAConnectionCancelsItsWaitingJob`.
