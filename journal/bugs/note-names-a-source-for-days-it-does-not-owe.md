# A note named a source for days that it did not owe

**Found by** a tester of the fixes to loads. It came with the note on late sources, and no release had it.

**How it showed.** After one load of many months, answers named a source long after its 31 days, or failed to name one within them.

**Cause.** A load shares one page of days among all that were alike before it. Who owes a day differs between those.

**Fix.** Pages are shared only if the same sources owe them.

**Cost.** A few more pages for such a load.

**Test.** `TestALongLoadLeavesEachDayItsOwnOwedSources`.
