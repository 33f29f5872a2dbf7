# A cancelled ID gave 410 and 409 in turn

**Found by** a tester of retries, once. The cause was found by reading.

**How it showed.** A request's ID was cancelled before its job was logged, and a retry got 410. After an update had given the request another home, it got 409.

**Cause.** The new home had the request's own claim for the old one, and called that a conflict. The node then looked for the job under its earlier meaning, found only the cancellation, and let the conflict stand.

**Fix.** If every shard has the cancellation and none has a job, that is the reply.

**Test.** `TestACancelledIDStaysCancelledThoughAnUpdateMovesItsRequest`
