# A sum beside its mean was a quarter too low in every group

**Found by** a trial of answers. 5,000 readmissions in 20,000 groups added up to about 0.

**Cause.** Such a sum comes from a noisy doubled sum, which was halved with a shift. That rounds every odd one down.

**Fix.** Halves go to the even side. The noise is symmetric about the true sum, so that is up as often as down. It is post-processing, and changes no privacy.

**Test.** `TestTotalsAndMeansAreUnbiased`, and one more row in `TestIntervalsCoverAtLeast95Percent`. Both are seeded.

**Cost.** See [revised plans](../revised-plans.md).
