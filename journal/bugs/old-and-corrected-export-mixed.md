# An export and its corrected copy were mixed

Found by a trial of answers, clients and files. With `rows_per_day: 1`, a folder that held both loaded, and half of the corrected rows lost to old ones.

**Cause.** The check for repeated parts was skipped at that limit, as twins are dropped anyway. But rows that differ draw lots.

**Fix.** It runs at every limit. `TestAnExportAndItsCorrectedCopyStopALoadOfOneRowADay` shows it. **Cost.** Such a folder's rows are sorted once more.
