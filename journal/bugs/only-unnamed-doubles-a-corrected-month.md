# `--only-unnamed` doubled a source's corrected months

**Found by** a tester of loads.

**How it showed.** A steward's file had the months with no source, and also a source's with corrected values. The table had no key, and ended with 110 rows for 60.

**Cause.** The load stopped only at a row that equalled a source's or had its key. Spans with no key had the same fault, and so had keyed rows after an update of how keys are read.

**Fix.** A span with no key [is corrected by one that overlaps it](../rows-that-go.md#the-rule). So the load stops at a row that overlaps a source's row of its patient, unless it is stored already, with no source. A tester found that this at first missed a stored span's copy for a new year. After an update of the key it stops where an append would. Only stewards can make such a load, and no copy applies it otherwise than before.

**Cost.** A member's second cover for the same days takes `--repeats keep`, on each load that adds or changes it. A correction that moves a span clear of its old dates still looks like a new span.

**Tests.** `TestOnlyUnnamedDoublesNoCorrectionOfASourcesRow`, `TestOnlyUnnamedCarriesAStoredSpanIntoANewYear` and `TestOnlyUnnamedDoublesNoSourcesRowUnderANewKey`.
