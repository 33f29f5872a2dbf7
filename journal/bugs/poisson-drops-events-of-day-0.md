# A rate model left out the events of day 0

**Found by** a tester of the statistics.

**How it showed.** A treatment doubled the rate, all of it on the index day. `incidence_rate` said 1.91, and `poisson_regression` 1.00, with no note.

**Cause.** The model took only patients with a positive `time`, as R's offset must. Every other statistic takes 0 too.

**Fix.** Under sampler 6 it takes them. Its score is events less time × rate, which needs no logarithm of the time, and their terms lie within the same bounds. The same data then gave 1.90.

No bound changes: a time of 0 is the least of the survey's range, and the residual and the curvature are clamped as before. `TestNoPatientMovesAPassByMoreThanItsBound` has such patients.

With 4.5% to 99% of an arm ending on day 0, the ratio's interval held in 273 of 280 cohorts. An arm with no time at all never got two ends.

**Test.** `TestARateModelCountsTheEventsOfDay0` got 1.11 for 2.22 without the fix.
