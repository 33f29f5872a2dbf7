# A column with no readable value replaced good days

**Found by** a trial of files, on 0.2.0. Every value was `60%` or the like, and was stored as NULL.

**Cause.** Bad values were only reported.

**Fix.** Many unreadable values, an empty column or many unknown patients stop the load, until `--allow-bad-values`. This came with [the
rules for files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops
and names its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad`.
