# One column settled another's decimal mark

Found by the tester of loading. One `37.5` among temperatures made every cost of `1.250` load as 1.25, and `--decimal-mark comma` was refused.

**Cause.** One reader of numbers served all of a file's columns.

**Fix.** Each column has its own. `TestEachColumnShowsItsOwnDecimalMark` shows it.

**Cost.** A column of text whose fractions are all like `1.015` needs `--decimal-mark`.
