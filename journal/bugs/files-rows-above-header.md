# Rows above the header were taken for titles

**Found by** a trial of files, on 0.2.0. A file that was sorted with its header loaded no rows, and emptied three days.

**Cause.** Anything above the header was skipped.

**Fix.** A row there that reads as data stops the load. This came with [the rules for files](../declaring-files.md), which give the costs. The
trial's files were run again on a cluster, and each loads right or stops and names its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad`.
