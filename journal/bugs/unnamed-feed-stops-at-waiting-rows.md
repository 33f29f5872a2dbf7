# A feed with no source stopped at each replacement of its patients

**Found by** a tester of the fixes to loads. It was caused by [one of them](deleted-patient-returns-with-replaced-values.md), and no release had it.

**How it showed.** A list of all patients came with no source, and a hospital sent some of the same. Each later load of the list stopped. `--allow-fewer` helped until the hospital's next load, so a script would always give it, and lose the guard against a cut export.

**Cause.** Every load with no source emptied the rows that wait behind its own.

**Fix.** Only `--allow-fewer` empties them. Without it the load carries the rule `SparesReserves`. It still stops if it would change or take over a source's row that jobs see. So it commits only if every shown row had no source, and it reports no waiting row as replaced. No replaced value can come back.

At first a load that restored a lost bucket dropped the rule after its trial. A tester of the fix found that it then emptied the sound buckets' waiting rows.

**Cost.** None. A list that holds a patient whom a source sent first still stops, since its row would wait unseen.

**Tests.** `TestALoadWithNoSourceRemovesWaitingRowsOnlyIfAllowedAndForGood` and `TestATableOfPatientsShowsARowForAsLongAsAnySourceHasOne`.
