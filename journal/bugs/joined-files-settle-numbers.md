# Files that were joined end to end settled each other's numbers

**Found by** a trial of the clients, before 0.3.0 was released. One part's `12.5` made another's `1.250` load as 1.25.

**Cause.** [The fix for folders](folder-settles-another-files-numbers.md) went by a file's name.

**Fix.** A repeated header starts a part too. A worker can't know which part its lines are in, so it keeps its evidence for each run of
lines, and the runs are sorted into parts at the end.

**Test.** `TestFilesThatWereJoinedShowTheirOwnDecimalMarks`.
