# Intervals were too narrow where a variance had been modelled

**Found by** a tester of the statistics. Unequal spread was a known issue.

**How it showed.** About 70% of 95% intervals held for a small arm that varies more, a small arm with most outcomes, a low rate beside a high one, and rates with early events.

**Cause.** Fits supposed one dispersion, and guessed at their weights. Rates took events for Poisson's and time for fixed. A deviation's error supposed a beta distribution's tails.

**Fix.** [Each variance is released](../measured-intervals.md#a-released-variance), and taken at its upper limit.

**Cost.** 3% more noise in rates, one more pass in a regression, and sampler 6.

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestRegressionsAgreeWithR`.
