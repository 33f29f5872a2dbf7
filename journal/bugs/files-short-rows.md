# A missing field, or a second header, shifted values

**Found by** a trial of files, on 0.2.0. Ages were read as stays, and the reverse.

**Cause.** Short rows were padded, and a header with other names was dropped as a bad row.

**Fix.** Both stop the load. This came with [the rules for files](../declaring-files.md), which give the costs. The trial's files were run
again on a cluster, and each loads right or stops and names its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad`.
