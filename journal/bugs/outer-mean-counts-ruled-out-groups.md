# A mean over groups counted those that WHERE rules out

**Found by** a tester of cohorts.

**How it showed.** With a join, the mean of visits per weekend day was divided by all days. So was any mean over a key of several columns that `WHERE` bounds.

**Cause.** A cohort's derived table kept only the two ends of its days. And a planner sees what `WHERE` leaves of a column, but not of a computed key.

**Fix.** Under an outer query, the derived table keeps the gaps in its days, and each condition that is a test of the keys is also applied to the groups. One pinned answer of sampler 4, a `CUBE` over three days, lost its empty rows. A condition on a part of such a key [came later](mean-over-bands-counts-those-ruled-out.md).

**Test.** `TestAnOuterQueryCountsNoGroupThatWhereRulesOut`.

**A tester of this fix** found that a test with `AGE` was refused, and that one with an interval, or of two plain keys, was passed over. The tests had gone through `HAVING`. They are now bound directly to the keys' values.
