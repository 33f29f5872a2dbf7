# A file that was cut short replaced whole days

**Found by** a trial of files, on 0.2.0. The rows after the cut were lost from loaded days, with exit 0.

**Cause.** A short last row was padded, and nothing compared a day with what it had held.

**Fix.** A short row stops the load, and so does leaving a day with under half of its rows. A cut inside the last field can't be seen, so
the report notes a missing line end. This came with [the rules for files](../declaring-files.md), which give the costs. The trial's files were
run again on a cluster, and each loads right or stops and names its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad` and `TestReplaceAndAppend`.
