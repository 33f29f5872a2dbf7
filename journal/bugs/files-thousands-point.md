# `1.250` in a file with tabs was read as 1

**Found by** a trial of files, on 0.2.0. A mean of 1,075 read 451.

**Cause.** The delimiter was taken to show the decimal mark.

**Fix.** Only the file's other numbers show it, or `--decimal-mark`. This came with [the rules for files](../declaring-files.md), which give
the costs. The trial's files were run again on a cluster, and each loads right or stops and names its cause.

**Test.** `TestNumbersWithTwoMeanings`.
