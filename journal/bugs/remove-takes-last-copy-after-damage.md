# A removal took the last copy of an answer whose other copy was damaged

**Found by** a trial of the operator's tools. An answer was stored on two nodes while the third was down. One of the two died, and the other restarted with a flipped bit or a file cut short. The dead node was removed with no `--lose`.

**Cause.** A node that opens its answers passes over records that it cannot read, unless the index on disk knows them. Its folder kept its number, so [the count](../last-copies.md) had one failure where there were two.

**Fix.** When it passes over any bytes, or finds a file short or gone, it first changes the last bits of that number. The disk then counts as a failure until the cluster settles.

A wholly new number would have been simpler. But a power cut can tear the last write on several nodes, which looks the same, and their old numbers would have been awaited for good. So a disk is awaited only if the other bits differ.
One late disk beside a damaged one is now awaited too: the wait ends when a disk returns and too few are still out, where the removal used to count them.

**Cost.** A dead node needs `--lose answers` if another has had a torn write since the cluster settled.

**Still so.** A file that loses whole records from its end, beyond what the index on disk knows, leaves no trace. That is [a known issue](shortened-answers-file-unnoticed.md).

**Test.** `TestASilentNodeIsNotRemovedWhenTheOtherCopyIsDamaged`, and the scripts with `damage` in `internal/server/node`.
