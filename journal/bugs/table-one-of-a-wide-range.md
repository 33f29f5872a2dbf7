# A Table 1 was wrong for a number that fills little of its range

**Found by** a tester of the statistics.

**How it showed.** A standardised difference of 0.5 read −0.07 [−∞, 0.12]. A mean in a range of 43,200 was half a unit too high.

**Cause.** A variance that was lost in the noise was raised to that noise, which moved the interval's centre. Numbers were read in steps of two, and halves were rounded up.

**Fix.** [A hidden variance has limits on both sides](../measured-intervals.md#table-1), and the difference takes the extremes. A mean is read exactly, a fit's steps are odd, and an interval's ends are shortened outwards.

**Cost.** A number adds 9% more to the squared bound, and sampler 6.

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestAStatisticsEndsAreRoundedOutwards`.
