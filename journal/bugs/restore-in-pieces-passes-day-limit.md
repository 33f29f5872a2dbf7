# Restoring later lost days first passed the limit

Found by a trial of the fixes to loading. The later piece kept patients whom the first load had dropped there.

**Cause.** A restoring load went on without the record of earlier lost days.

**Fix.** No lost day before the load is excused, so a restore repeats the first choice. `TestOnlyARestoringLoadGoesOnWithoutALostDay` shows it.

**Cost.** Pieces go oldest first. If the days were first loaded in another order, a restore can still keep other days: the record is gone with the blocks, and the privacy page says so.
