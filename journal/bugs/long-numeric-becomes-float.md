# A long `numeric` was rounded to a float, and moved the rows on a boundary

**Found by:** A trial of clients and answers.

**How it showed:** With 500 rows of age 3, `WHERE age * 0.33333333333333333333 < 1` and `WHERE age > 3 - 1e-20` each counted 0, and were charged.
PostgreSQL counts 500.

**Cause:** An exact `expr.Value` is a fraction of two int64s. A constant or a result that does not fit goes on as a float.

**Fix:** Such a query is refused free, but only where the rounding matters. Wherever the planner takes an expression's value for a code, or for both ends
of a run of codes, `expr/precise.go` works it out again with `math/big`, and a difference is a refusal. So are two constants that differ only beyond a
float's digits in aggregates that would be planned as one. No plan comes from the second evaluation, so sensitivities and stored jobs are as they were.

**Test:** `TestAQueryThatRoundingWouldChangeIsRefused`, `TestLongNumbersRunWhereRoundingChangesNothing` and `TestAChargedJobIsNotRefusedForRounding` in
`internal/query`. In one run of 2,500 random conditions with long constants against PostgreSQL, 2,334 ran and all were right. Of the 166 refused,
134 had been wrong. The other 32 were right in the end, most of those looked at with a part that was rounded wrongly, such as a remainder.

**Cost:** Planning evaluates a step or a comparison of arithmetic more often. Where numbers do outgrow 64 bits it is slower: about 100 ms for 1,570 bands of
`cost * 3.14159265358979323846`, against 20 with a short constant. The checks have their own allowance, so they take no steps from a query that fitted before.

**Not done:** Making `Value` itself long would give the answers, but changes its equality, on which shared totals, and so prices and stored jobs, rest.
Refusing every long constant would refuse `cost > 123.45600000000002`. This check missed some forms, and [a stricter one](long-numeric-missed.md) took its place.
