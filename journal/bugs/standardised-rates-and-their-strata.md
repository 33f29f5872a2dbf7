# A standardised rate dropped small strata, or gave weights to the wrong ones

**Found by** a tester of the statistics.

**How it showed.** In five-year bands, one group's standardised rate was a tenth below its crude one. Weights for child, adult and senior went to adult, child and senior.

**Cause.** A stratum whose time was lost in the noise got a weight of 0. Levels were sorted, and not kept in their declared order.

**Fix.** [Such a stratum keeps its events](../measured-intervals.md#rates). Every statistic lists a category in its declared order.

**Cost.** Sampler 6. The group or level that the others are compared with may be another.

**Test.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestStrataKeepTheirDeclaredOrder`.
