# The manual's example of a cap was refused

**Found by** a trial of the engine's fixes. `SUM(LEAST(cost * stay, 1000))` got `query_too_complex` on the demo's schema. I had written the example without trying it there.

**Cause.** The planner split on the cap first and on the stay second, so each stay's measures carried a filter with every stay in it.

**Fix.** A product inside `LEAST` or `GREATEST` is split on its narrower column first.

**Test.** `TestAProductOfColumnsCanBeCapped`. The test of neighbours has such forms too.

**Cost.** See [revised plans](../revised-plans.md).
Of 9,000 generated queries, 47 that 0.2.0 refused are now planned, and two that it planned are refused as too complex.
