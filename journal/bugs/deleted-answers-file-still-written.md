# A node went on storing answers in a file that was deleted or replaced

**Found by** a trial of the record. The newest file of answers was deleted under a running node. It noticed, reported health, and confirmed new copies that it could never read, so one later fault lost a paid answer.
The trial of the last mends showed the same for a file that is replaced by a copy. While mending it I saw a node stay healthy with its whole folder of answers deleted.

**Cause.** The writer keeps the file open, while readers open it by name. Repair wrote the fetched copies into the same file.

**Tried, and undone.** A read that found its file gone closed the store, which opened again as after a restart. That ended the first case, but not the second, and it [overwrote a file that came back](returned-answers-file-overwritten.md).

**Fix.** A write is confirmed only if, after its sync, the file's name still means the file that was written. If not, it is written again in the next file, and the store stays open.
That starts a scrub, as does a read that finds its file gone, so the older answers are fetched again too.

The scrub made an old danger prompt: once its answers are fetched, a file counts as dead and is deleted by name, though the name may now mean a file that the operator put back. So a file that the writer found replaced is left for the next start to index.
And nothing is written while `folder.N` is not in place, since every name in another folder means another file.

**Cost.** Three `stat` calls for each sync, which [does not show](../cost-of-fixes.md). A node whose folder is away refuses answers until it is back. If its index then misses a table, the store opens again on what is there, as it always did.

**Tests.** `internal/store/answerstore/displaced_test.go`. The trials' scripts for a deleted, a replaced and a returned file pass on a cluster.
