# Figures and tables of statistics misled

**Found by** a tester of the console.

**How it showed.** A NULL group was labelled "All", a NULL stratum looked like the crude row, and NULL terms vanished. `at_risk` was drawn a step late, and the last step had no band. 3.174 [0.911, 25.29] read "3 (0 to 26)", and a tiny p-value read 0, in the command too.

**Cause.** Labels skipped every NULL. A step was drawn from its day to the next. Digits followed an interval's width alone.

**Fix.** A NULL key is named, a row over all strata says `(all)`, and a NULL term has a row. Each step has its own span. A lopsided interval above 0 keeps two digits of its low end. A p-value of 0 reads `< 1e-20`.

**Test.** `TestStatisticsAreShownTruly`, `TestAnEstimateShowsOnlyMeaningfulDigits` and `TestAStatisticsKeysAreNotMisread`.
