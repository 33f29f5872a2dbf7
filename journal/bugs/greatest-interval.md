# The interval of GREATEST covered 88%

**Found by** a trial of answers, on the busiest of five equal weekdays.

**Cause.** An expression got its range over each aggregate's own 95% interval. In arithmetic the errors partly cancel, but a choice or a step fails if any one interval does.

**Fix.** Unless a column is a function of one sum, product or quotient, each of its k aggregates may miss only 5%/k. For five Gaussian counts that widens the intervals by 36%. A mean, percentile or
sum beside a mean in such a column has the wider interval wherever else it is selected.

**Test.** `TestIntervalsOfChoicesAmongAggregatesCover`.

**Cost.** See [revised plans](../revised-plans.md).
