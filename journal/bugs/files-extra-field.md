# An unquoted comma shifted a row's values

**Found by** a trial of files, on 0.2.0. A cost of `1,250` in a row whose last column was empty moved every later value, and a mean of
1,075 read 451.

**Cause.** An extra field was forgiven if it was empty.

**Fix.** A row has as many fields as the header, or the load stops. This came with [the rules for files](../declaring-files.md), which give the
costs. The trial's files were run again on a cluster, and each loads right or stops and names its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad`.
