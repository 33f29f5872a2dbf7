# A nearly flat line froze the tab

**Found by** a trial of the console's fixes, with values near 0.9999998. The tab stood still for seconds, and drew nothing.

**Cause.** uPlot rounds such a value to 1, so its loop over the ticks never advanced.

**Fix.** The console gives a line's range and ticks itself. Ticks alone ended the freeze, but left an axis with the one label 1.

**Test.** `TestAnswersAreShownTruly/nearly-flat`.
