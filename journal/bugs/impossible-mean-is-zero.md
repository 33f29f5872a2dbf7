# The mean of values that no row can have was 0

**Found by** a trial of the clients. With ages from 18 to 90, `AVG(age) WHERE age > 90` read 0, "0 to 0", in a quarter of the groups.

**Cause.** An empty range was taken as 0 to 0, and a percentile's as the column's first value. Noise then made some counts positive.

**Fix.** A mean, variance or percentile with an empty range is NULL.

**Test.** `TestAStatisticOfValuesThatNoRowCanHaveIsNull`.

**Cost.** See [revised plans](../revised-plans.md).
