# Curves guessed when censored patients had left

**Found by** a tester of the statistics.

**How it showed.** A 30-day risk of 15% read 25%. Equal arms differed at p < 0.001 if one left when a supply ended. Patients who left on day 0 were at risk on day 1. A sparse last step dragged earlier ones down, and reversed two arms.

**Cause.** A patient's time was kept only to its step, and censoring was supposed to be even in it. Days 0 and 1 shared a step. A curve was made to rise by pooling steps with equal weights.

**Fix.** [A finer grid, with bounds for any order within a place](../measured-intervals.md#curves). Steps are pooled by precision, and one that nobody finishes is NULL.

**Cost.** About 45% more noise, and sampler 6.

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestASparseLastStepDoesNotDragACurveDown`.
