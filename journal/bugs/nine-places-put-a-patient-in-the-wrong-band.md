# Nine places put a patient in the wrong band

**Found by** a tester of cohorts.

**How it showed.** For a share of 2/3, `FLOOR(3 * share)` was 1, and `1 - share <= 1.0 / 3` false. `MAX(LOG(x)) > LOG(200)` was true for 200.

**Cause.** Only a direct comparison and a sum of quotients made up for a cut. A function's result was rounded, and a constant cut.

**Fix.** A value carries a bound on its error through sums, products and quotients (`lower/slop.go`). Comparisons, `FLOOR`, `CEIL` and `ROUND` take one that is within that of a threshold to be on it.

**A tester of that fix** found `copay / mean > 0` false for 1/30,000, since the tolerance could be four units of a quotient with five places. There is now none over a millionth, and none at 0 unless terms were added up (`TestASmallQuotientByAMeanIsNotTakenForZero`). `TRUNC`, `%` and an equality of two computed sides had been left out, and are now covered.

**Limits.** The tolerance stops at a millionth, so a share that is multiplied by over 1,000 after its cut can still miss. A value that truly lies within the tolerance counts as a tie. Where PostgreSQL's own last digit misses a tie, as in `3 * (1/3.0)`, Ration gives what exact arithmetic does.

**Test.** `TestAPatientOnAThresholdStaysOnItThroughArithmetic`.
