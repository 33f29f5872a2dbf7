# The console kept a withdrawn answer, and an old price

**Found by** a tester of the console.

**How it showed.** A tab that kept the focus went on showing a withdrawn answer, and drew new charts from it. After an import replaced a cohort, the price still said that an earlier answer would do.

**Cause.** An answer was read again only at a download or a return of the focus. An import never asked for a new price.

**Fix.** The page compares the catalog's version every ten seconds and before each new chart, and reads the answer again if that has changed. An import ends with a new price.

**Cost.** One small request every ten seconds while an answer is on show.

**Test.** `TestChangesUnderAnOpenTab` and `TestACohortIsImportedFromAtlas`.
