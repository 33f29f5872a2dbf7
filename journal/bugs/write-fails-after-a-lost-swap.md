# After a lost swap, the next write to MinIO could fail

**Found by** a run of the whole CI on another machine, in `TestEveryStoreKeepsTheContract`.

**How it showed.** A write failed with "server closed idle connection", though the store was well. Nodes take that for a short outage. Nothing is lost, since a failed write is never taken as undone.

**Cause.** A trace showed that MinIO closes the connection after each 412, and sends no `Connection: close`. The connection went back to the pool, and the next call could take it before the close arrived. Go repeats a read then, but not a write.

**Fix.** A connection that has carried a 412 is not used again. On other stores a lost swap now costs a new connection. Repeating the write lost as an option, since one that had landed would then be reported as a failed condition.

**Test.** `TestAConnectionIsNotUsedAgainAfterAFailedCondition` in `internal/vault`.
