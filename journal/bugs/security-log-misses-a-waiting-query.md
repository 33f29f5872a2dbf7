# The security log missed a query whose connection closed while it waited

**Found by** a tester of release 0.6.0.

**How it showed.** The query became a job, and its analyst was told its price. The log had only the sign-in.

**Cause.** A statement was logged when it succeeded or was refused, and a closed connection got neither.

**Fix.** A query is logged as a read before it waits. If it is then cancelled or refused, it has that event too.

**Test.** `test/known/mended/security-log-misses-a-waiting-query.py`.
