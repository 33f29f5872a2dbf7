# Binary IDs were merged or split

**Found by** a trial of files, on 0.2.0. Bytes were trimmed and decoded as if they were text, so different IDs became one.

**Cause.** Parquet's bytes were not told from its text.

**Fix.** Bytes of a fixed length are spelled in hexadecimal, and others that are not text stop the load. This came with [the rules for
files](../declaring-files.md), which give the costs. The trial's files were run again on a cluster, and each loads right or stops and names
its cause.

**Test.** `TestBinaryIDs`.
