# A cohort's mean of small values read 0

**Found by** a tester of 0.4.0, as a lead, and then a comparison with PostgreSQL.

**How it showed.** Over a join, `AVG(EXP(-a) * b) * 1e9` read 0 for 1.2, and a mean of small quotients 4.46 for 3.97.

**Cause.** A derived column kept six places of any cut value. The noise follows from the value's bound, so with a small bound the rounding lay far outside the interval.

**Fix.** In sampler 4, an amount whose bound is under 0.1 keeps up to nine places. One whose bound is under 0.00001 is refused.

**Cost.** Each row can still be off by a 10,000th of the bound at worst, and usually by a 200,000th or less. The interval leaves that out.

**Test.** `TestAMeanOfSmallValuesKeepsItsDigitsOrIsRefused`.
