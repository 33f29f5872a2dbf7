# A deleted patient came back with values that had been replaced

**Found by** a tester of the fixes to loads. It was caused by [one of them](new-guards-on-loads.md), and no release had it.

**How it showed.** A source loaded a table of patients. A steward replaced all of it with no source and `--allow-fewer`, and later deleted 10 patients. Jobs still counted those 10, with the source's old values.

**Cause.** A load with no source moved the sources' rows into reserve, though it reported them as changed. The deletion then let them take over.

**Fix.** Such a load empties the reserves, and counts each as removed. So it stops without `--allow-fewer`, and what it removes with that flag is gone.

**Cost.** A feed with no source that shares patients with a named one stopped when it replaced the table. [That is mended](unnamed-feed-stops-at-waiting-rows.md).

**Tests.** `TestALoadWithNoSourceRemovesWaitingRowsOnlyIfAllowedAndForGood` and `TestATableOfPatientsShowsARowForAsLongAsAnySourceHasOne`.
