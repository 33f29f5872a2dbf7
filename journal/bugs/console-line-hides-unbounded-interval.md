# A line had no band where its interval was unbounded

**Found by** a trial of the console's fixes. The noisiest points looked the most exact.

**Cause.** uPlot takes a null end for a gap.

**Fix.** Such an answer is drawn as bars, whose whiskers run off the chart.

**Test.** `TestAnswersAreShownTruly/unbounded`.
