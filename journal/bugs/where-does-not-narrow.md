# Conditions and caps did not narrow most sums

**Found by** a trial of answers. `SUM(age * age) WHERE age <= 17` and four others cost 101 to 2,523 times too much.

**Cause.** Only a plain column's bounds looked at the filters. A table counted all its values, and a split all its branches.

**Fix.** `narrow.go` drops the parts and the table's values that no row can reach. What is dropped adds nothing to the sum, so a mistake there could not pass the bound. A linear part is also
bounded by a comparison of the same terms in its own filter, in exact integers. That needed `LEAST(a + b, 30)` to lose an arm that no row takes.

**Test.** `TestConditionsAndCapsNarrowEverySum`. The test of neighbours gained these forms, and passed on 12,000 queries.

**Cost.** See [revised plans](../revised-plans.md).
