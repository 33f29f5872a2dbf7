# The steps for lost days were refused where the rows had sources

**Found by** a tester of the fixes to loads. It was caused by [one of them](unnamed-load-takes-a-sources-rows.md), and no release had it.

**How it showed.** A record of who was kept lost every copy. `--restore prepare` and `--restore all` were refused, since they would take rows from their sources. Only `--allow-fewer` helped, which also lets a short file in.

**Cause.** That stop spared only a load whose own table had lost rows.

**Fix.** It also spares a preparation, the restore that follows one, and a load whose days have lost their record.

**Cost.** A table whose rows were whole loses their sources in such a restore, as in 0.4.0.

**Test.** `TestAPreparedTableIsRestoredThoughItsRowsHaveSourcesAndAreWhole`.
