# `--patients-date-format` swapped day and month in a column with its own format

Found by a trial of the fixes to loading. The flag was meant for birth dates, and every registry date fell in January.

**Cause.** The fix for [ignored flags](column-format-ignores-date-flags.md) compared the two readings in the file of visits only.

**Fix.** One rule serves both files: two readings stop the load. `TestAColumnsFormatDoesNotOverrideAFlag` shows it, and so does the trial's script on a cluster.

**Cost.** Such a column must be exported as YYYY-MM-DD.
