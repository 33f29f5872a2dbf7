# One column settled another's decimal mark

Found by a trial of loading. One `37.5` among temperatures made every cost of `1.250` load as 1.25, and `--decimal-mark comma` was refused.

**Cause.** One reader of numbers served all of a file's columns.

**Fix.** Each column has its own, [beside the file's](given-mark-no-longer-checked.md). `TestEachColumnShowsItsOwnDecimalMark` shows it.

**A try that went too far.** That rule alone stopped a laboratory's plain CSV, where a specific gravity is always like `1.015`. Other columns now count for one whose
bounds are within ±100, since it can hardly mean 1015. `TestOtherColumnsShowTheMarkOfOneThatHasNoThousands` shows it.

**Cost.** A column of text with wider bounds, whose fractions are all like `1.015`, needs `--decimal-mark`.
