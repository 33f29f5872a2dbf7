# Dates stored as midnight UTC fell a day early

**Found by** a trial of files, on 0.2.0. With an American zone, every visit and every birth date moved to the evening before.

**Cause.** Every timestamp with an offset was taken for an instant.

**Fix.** A column that is mostly such midnights stops the load until `--midnight` says what they are. This came with [the rules for
files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops and names
its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad` and `TestAFlagNamesWhatTheFileMeans`.
