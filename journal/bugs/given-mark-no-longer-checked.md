# A given decimal mark was no longer checked against other columns

Found by a trial of the fixes to loading. An English patient file inherited `--decimal-mark comma`, and `3.250` kg read 3250.

**Cause.** The fix for [one column settling another](one-point-settles-another-column.md) replaced the check of the file with one of each column. A column with three places never shows its mark.

**Fix.** Both checks must pass. `TestEachColumnShowsItsOwnDecimalMark` shows it, and so does the trial's script on a cluster.

**Cost.** A file with `1.250` for 1250 beside `37.5` can't be loaded until it is exported with one mark.
