# An adjusted effect was confounded, or too sure

**Found by** a tester of the statistics.

**How it showed.** A drug that does nothing had a ratio of 0.85 if some patients had a negative time, and about 1.4 beside a rare and strong confounder. With 1% treated, half of the untreated rate's intervals missed.

**Cause.** The score was fitted on patients whom the last pass left out. The imbalance was guessed from a usual spread of risk, and the score's sampling error was ignored.

**Fix.** All passes share one cohort. [The last measures how each rate moves with the score](../measured-intervals.md#effects). A note names the estimand, which is not each patient's hazard ratio.

**Cost.** Eight passes for seven, wider intervals, and sampler 6. A patient who is left out of one outcome is left out of all.

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`.
