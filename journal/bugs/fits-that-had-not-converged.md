# A fit that had not converged, or had nothing to converge to, got an interval

**Found by** a tester of the statistics. The case of an arm with no outcome was a known issue.

**How it showed.** With 90 days of follow-up in a range of five years, a rate ratio of 0.50 read about 0.93. A common event's fit was NULL at any cost. An arm of nine tenths with no outcome got a narrow interval.
Unused levels made another term NULL in a quarter of the answers. Near the cost at which a term becomes NULL, a fifth of the intervals that had ends missed.

**Cause.** Poisson's start was clamped to one event at the longest exposure. Whether a fit had settled was guessed from its last two steps. The chance links of empty levels counted as real.

**Fix.** The start and the residuals' room follow the mean exposure. Closing passes read the score at the last coefficients, and [an end needs the remaining step to be bounded](../measured-intervals.md#fits).

**Cost.** Eight passes for six, wider intervals at the usual cost, and sampler 6.

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestIntervalsHoldInAFamilyOfHardWorlds`.
