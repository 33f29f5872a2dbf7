# Codes and IDs that differ only in case were merged

**Found by** a trial of files, on 0.2.0. Two Read codes became one disease, and `--exact-ids` still folded IDs that looked hexadecimal.

**Cause.** Case was always ignored there.

**Fix.** A category needs `ignore_case` for that, and `--exact-ids` on the first load keeps case for good. This came with [the rules for
files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops and names
its cause.

**Test.** `TestAFileThatWouldBeMisreadStopsTheLoad` and `TestOnlyTheFirstLoadCanMakeCaseMatter`.
