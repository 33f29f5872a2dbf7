# A difference of timestamps lost its time of day

**Found by** a tester of 0.6.0's SQL.

**How it showed.** `EXTRACT(day FROM TIMESTAMP '2026-12-10 09:13' - (day + INTERVAL '30 days'))` was −21 for −20.

**Cause.** The parser took anything with an interval inside it for an interval.

**Fix.** Only an interval, or a multiple of one, moves a moment. The parser knows no sampler, so it marks any other case, and the binder refuses the mark from sampler 6 on.

**Test.** `TestOnlyAnIntervalMovesATimeOfDay`.
