# A folder that held one export twice doubled its counts

**Found by** a trial of files, on 0.2.0. pandas had written the folder twice, under new names.

**Cause.** Every file in a folder was taken as further rows.

**Fix.** A part that mostly repeats earlier ones stops the load, unless `--repeats keep` is given. So do Databricks' notes of a failed or
overwritten write. This came with [the rules for files](../declaring-files.md), which give the costs. The trial's files were run again on a
cluster, and each loads right or stops and names its cause.

**Test.** `TestAFolderWithOneExportTwiceStopsTheLoad` and `TestAFolderIsOneTable`.
