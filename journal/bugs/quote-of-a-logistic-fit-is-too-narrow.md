# The quote of a logistic regression foretold too narrow an interval

**Found by** [putting back](../strict-tests.md) the limit of 1.15 in `TestAQuoteForetellsTheWidthOfAnInterval`, which had been raised to 1.2 for this statistic.

**How it showed.** Intervals were 1.16 times as wide as the quote said at a usual cost, and 1.05 times with almost no noise. The intervals themselves were right.

**Cause.** The quote supposes that a tenth have the outcome, and took its variance for 0.1, as for a count. That of a test is 0.09.

**Fix.** Sampler 6 uses 0.09. The ratios are now 1.09 and 1.00. A job that asks for an `error` pays 23% more, by calculation, and gets the error that it asked for. One that gives `rho` is unchanged.

**Test.** That one, with its old limit.
