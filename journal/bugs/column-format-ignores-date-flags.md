# A column's format overrode the date flags

Found by a trial of loading. With `--date-format MM/DD/YYYY`, a stay of 3 read 119. A patient file was refused with advice to give the flag that was given.

**Cause.** The column's `format` always won.

**Fix.** Letting the flag win [misread other columns](patients-date-flag-overrides-own-format.md). Such a column is read both ways, and a value with two readings stops the load. `TestAColumnsFormatDoesNotOverrideAFlag` shows it.

**Cost.** Such a file has to be exported with that column as YYYY-MM-DD. An exception for a column whose format is the day's misread a stay, as the trial of the mends saw, and was taken out.
