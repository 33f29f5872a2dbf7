# Charts drew values that the answer didn't have, and labelled days wrongly

**Found by** a trial of the console. The ten busiest days became a line at 14,000 over a day of 5,950. With gaps, 2 of 11 values were drawn. A text key that began with a date
lost rows. In Sydney's zone every label of a week in April was a day early.

**Cause.** Any key that began with a date made a line, whatever lay between its points. And uPlot's "UTC" goes through the reader's zone, so it slips when summer time ends.

**Fix.** A line needs a value in every period, and all else is bars. The period comes from the query's `date_trunc`, since even spacing is not enough: the busiest
days may all be Mondays. Days are plain numbers to uPlot.

**Cost.** A series with one NULL, or a period that `date_trunc` didn't make, is now bars. Ticks no longer fall on the first of a month.

**Test.** `TestAnswersAreShownTruly`.
