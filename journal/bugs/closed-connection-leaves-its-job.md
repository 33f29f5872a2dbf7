# A closed connection left its job to be charged

**Found by** a reader of the manual of 0.4.0, which admitted it.

**How it showed.** A notebook was closed while its query waited for budget. The job stayed in the queue for up to a day, and paid for an answer that nobody read.

**Cause.** Only a request to cancel, or a timeout, ended a wait.

**Fix.** A connection that ends counts as a cancellation, unless another of the user's connections waits for that job. Sending the query again still pays once, since a cancelled job paid nothing.

A tester of that fix sent the query again at once, and the new session joined the job just as the old one cancelled it. A session whose job is cancelled now asks the nodes whether a session gave it up, and if so submits the next one (`TestAQueryThatIsSentAgainOutlivesItsClosedConnection`). A cancellation by command still ends it.

**Cost.** A query that is sent again after a lost connection has lost its place in the queue.

**Still open.** A node that dies or is cut off cancels nothing. One that is stopped leaves its jobs on purpose, and tells their clients to go to another.

**Test.** `TestClosingAConnectionCancelsItsWaitingJob`.
