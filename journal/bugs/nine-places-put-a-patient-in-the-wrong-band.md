# Nine places put a patient in the wrong band

**Found by** a tester of cohorts.

**How it showed.** For a share of 2/3, `FLOOR(3 * share)` was 1, and `1 - share <= 1.0 / 3` false. `MAX(LOG(x)) > LOG(200)` was true for 200.

**Cause.** Only a direct comparison and a sum of quotients made up for a cut. A function's result was rounded, and a constant cut.

**Fix.** A value carries a bound on its error through sums, products and quotients (`lower/slop.go`). Comparisons, `FLOOR`, `CEIL` and `ROUND` take one that is within that of a threshold to be on it.

**A tester of that fix** found `copay / mean > 0` false for 1/30,000, since the tolerance could be four units of a quotient with five places. There is now none over a millionth, and none at 0 unless terms were added up (`TestASmallQuotientByAMeanIsNotTakenForZero`). `TRUNC`, `%` and an equality of two computed sides had been left out, and are now covered.

**A second tester** found that `FLOOR(3 * (copay / mean))` had lost its tolerance by that repair. Quotients are now [exact fractions](../exact-quotients.md), and the tolerance is only for what has none.

**Tests.** `TestAPatientOnAThresholdStaysOnItThroughArithmetic`, `TestAThresholdIsExactOrRefused`, `TestRandomThresholdsAgreeWithPostgreSQL`.
