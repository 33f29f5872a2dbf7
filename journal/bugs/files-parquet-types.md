# Some of Parquet's types loaded as other values

**Found by** a trial of files, on 0.2.0. Ten minutes read 600, 128-bit integers were misread, and the codes `0414` and `414` merged.

**Cause.** Each value was turned into text without regard to what its type had lost.

**Fix.** Durations, raw bytes for a number, and numbers for a category with two values that are one number stop the load. This came with
[the rules for files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or
stops and names its cause.

**Test.** `TestParquetTypesThatLoseMeaningStopTheLoad`.
