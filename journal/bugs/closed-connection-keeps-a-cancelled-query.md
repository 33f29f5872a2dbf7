# A closed connection kept a cancelled query in the queue

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** A timeout left the job to a connection that was already closed, and the job was charged later.

**Cause.** A waiting session looked at its socket only every five seconds.

**Fix.** It watches the socket while it waits.

**Test.** `TestAClosedConnectionKeepsNoJobFromBeingCancelled`.
