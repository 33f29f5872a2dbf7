# A first read showed a segment's size, and the rows of a table of patients

**Found by** second readers of the privacy argument, and listed as two known issues.

**How it showed.** A job took longer if days that it did not pay for had filled another page, or if more patients had a row. One size, or a change of size, could prove that a patient was there.

**Cause.** A scan read columns and made arrays in its own turn. A segment's spare room came from a noise with ends, which was drawn once.

**Fix.** [Such work is done within a wait of a public length](../waiting-for-cold-work.md), and [the room is drawn otherwise](../sizes-that-prove-nothing.md).

**Cost.** On five nodes with 300,000 rows, in one run each, a cold sum of three years took 200 ms and not 25, and one of a week 26 and not 11. Large datasets wait a second or more. Segments and manifests have new formats. A segment has up to 65,535 more spare rows on average, if a patient can have over 15 in it.

**What is left.** A node that lacks memory still shows sizes, and nobody pays for them. Work can outlast its wait.

**Tests.** `TestAColdScanTakesAsLongWhateverItsReadsTake`, `TestArraysOfPatientsTakeAsLongWhateverTheirRows`, `TestASizeChangesAsOftenInALoadOfNoRowsAsInOneOfAPatient` and `TestSpareRoomIsNeverNearZeroAndManyLoadsDoNotAverageItAway`.
