# A column's format overrode the date flags

Found by the tester of loading. With `--date-format MM/DD/YYYY`, a stay of 3 read 119. A patient file was refused with advice to give the flag that was given.

**Cause.** The column's `format` always won.

**Fix.** `--patients-date-format` wins. Letting `--date-format` win too was rejected: it may be meant for the day alone, and would then misread the column. Such a column is read both ways, and a value with two readings stops the load. `TestAColumnsFormatDoesNotOverrideAFlag` shows it.

**Cost.** Such a file has to be exported with that column as YYYY-MM-DD, unless the column's format is the day's.
