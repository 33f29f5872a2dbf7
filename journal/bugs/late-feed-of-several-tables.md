# A late feed of one of several tables stayed a backfill

**Found by** a tester of shared tables.

**How it showed.** A weekly feed that first sent last week again bought a shared table for one day in seven.

**Cause.** The catalog knew a day's first load of any table, and each table's last. So the pace counted from the week's second load.

**Fix.** It also keeps each table's first load of a day, in memory. No format changes.

**Test.** `TestATablesFirstLoadOfADayIsNeitherAnothersNorItsLast`. The script, which rests on real seconds, was rerun and removed.
