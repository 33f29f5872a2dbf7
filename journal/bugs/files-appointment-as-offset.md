# The end of an appointment was read as an offset from UTC

**Found by** a trial of files, on 0.2.0. `14:00-15:00` put a visit on the next day.

**Cause.** Any signed time after a time was an offset.

**Fix.** That spelling stops the load. This came with [the rules for files](../declaring-files.md), which give the costs. The trial's files
were run again on a cluster, and each loads right or stops and names its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad`.
