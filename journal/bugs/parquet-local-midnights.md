# Parquet's local midnights fell a day early

Found by a trial of loading. Dates stored as midnight in Berlin moved to the day before, even with `--midnight date`.

**Cause.** Every instant was spelled in UTC, where it is no midnight.

**Fix.** An instant at midnight in the zone that Arrow or pandas notes is spelled with that offset, as in CSV. Others stay in UTC, so midnights there are still seen. `TestParquetsMidnightsAreInTheColumnsZone` shows it.

**Cost.** One more conversion for each zoned timestamp. A file that names no known zone is read as before.
