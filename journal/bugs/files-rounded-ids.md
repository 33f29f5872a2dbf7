# IDs rounded by SAS or as 32-bit floats were merged

**Found by** a trial of files, on 0.2.0. 90 patients became 30, and one sound file hid a rounded one in its folder.

**Cause.** `2.0261006E12` was trusted as Java's exact spelling, and long IDs were judged over the whole load.

**Fix.** That spelling needs `--exact-ids`, and each batch of rows is judged alone, also for 32-bit floats. This came with [the rules for
files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops and names
its cause.

**Test.** `TestRoundedIDsStopTheLoad`.
