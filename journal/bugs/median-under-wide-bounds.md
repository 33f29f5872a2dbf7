# The median of a lab value was negative

**Found by** a tester of 0.6.0's SQL.

**How it showed.** Under a draft's bounds of −1 million to 2 million, a median of 6.5 read −183, at any cost.

**Cause.** A column that can be negative had bins of one width, which here was 1,049.

**Fix.** Where those would be over 16 codes wide, bins widen on both sides of zero, up to the width that half as many even bins would have. The median is now 6.496, in 6.464 to 6.527.
Dates keep even bins, since their zero means nothing.

**Cost.** Far from zero, a bin is about twice as wide as it was. Such percentiles of 0.6.0 are not reused.

**Test.** `TestAPercentileIsPreciseNearZeroUnderWideBounds`, and `TestBandsTileTheirCodes`.
