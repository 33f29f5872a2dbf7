# A flipped bit in the log, with one lost disk, freezes a shard of three

**Found by** the random faults, as part of [a wider bug](bug-bad-bit-and-lost-disk.md).

**How it shows.** One node's disk is emptied, and one bit of another's log is flipped. The shard and the catalog are frozen for good.

**Cause.** A node whose log or mark is damaged cannot know what it promised, so it gives up its votes as if its disk were lost. One voter is left.

**Open.** The fix for a damaged state keeps the log, and so cannot help here. None was tried for the log or the mark. The script damages the log.

**Test.** `test/known/cases/bad-log-bit-and-lost-disk.py`, which is expected to fail.
