# In a cohort, a tiny float became 0

**Found by** a tester of the clients, from a lead.

**How it showed.** With a join, `EXP(-weeks / 4.0) * dose > 0` counted 1 for 2,000, and a mean of that weight times 1e9 read 0 for 3.4.

**Cause.** A program computes in integers, and keeps nine places of a function's result.

**First fix, undone.** A tiny result kept one unit, for its sign, and any division by such a value was refused. A tester of that change found three faults in it. One unit times a cost passed a threshold that the true value did not. A sum of tiny weights was snapped to 0, as a sum of quotients is. And `1 / (1 + EXP(...))` was refused.

**Fix.** A value carries the error that the cut can cause (`lower/faint.go`). Sampler 4 refuses, free, a divisor that can be as small as that error, a product that takes it past 0.001, and a comparison whose sides can both be that small. Such a sum is not snapped. The next tester found that tiny values still tied in `ORDER BY`, `DISTINCT` and under `LN`, so those are refused too. So is `CEIL` of a value with such an error, and `FLOOR` unless what was lost lies just above 0. A float constant under 0.0000001 counts as such a value.

**Limit.** The error of a sum over a patient's rows is taken to be that of one row. A tiny term beside another column breaks no tie, as in `dose + EXP(-weeks) > 1` (`TestKnownATinyTermBreaksNoTie`). Refusing every such comparison would refuse ordinary risk scores.

**Cost.** Some comparisons with a tiny threshold are refused though a dataset's own rows would have been counted rightly.

**Test.** `TestDigitsThatAFunctionLostDecideNothing`, `TestRowsAreNotSortedOrToldApartByDigitsThatWereLost`.
