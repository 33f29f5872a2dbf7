# A hung query that was cancelled on another connection was sent again

**Found by** a tester of [the fix for cancellations by ID](live-connections-job-is-cancelled.md). Release 0.4.0 did not have it.

**How it showed.** A query hung on a paused node. Its analyst sent it to another, cancelled it there, and was told that nothing was charged. The first node woke within a minute, sent the next ID, and paid.

**Cause.** A session sent its query again whenever another had lately given the job up. That was meant only for one that [joins just as the last leaves](closed-connection-leaves-its-job.md).

**Fix.** It does so only if the other left before it joined. Each measures how long ago that was on its own clock. The question can be under way for two seconds, so a node that hangs within that time of joining, while the other leaves, may still send it again.

**Cost.** A query whose node is out of reach ends as cancelled when its user's last other connection gives it up, as the manual says.

**Test.** `TestAQueryOnAHungNodeStaysCancelled`.
