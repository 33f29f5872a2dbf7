# A job was given an earlier release's less accurate answer

**Found by** a trial of the engine's fixes. A job with `error: 70` reused an answer with an error of 100, and cost half as much again when it paid.

**Cause.** [Negating a filter](sensitivity-too-low.md) gave a comparison's terms another order, so two totals that 0.2.0 had shared became two. The fingerprint stayed, and reuse
compares the sum of the noises' scales, which means nothing between different totals.

**Fix.** If the old form of the other rows is the negation apart from order, it is kept. Otherwise the negation is used, and the plan is [revised](../revised-plans.md).

**Test.** `TestAggregatesShareStatistics` and `TestOnlyAnAnswerThatSampler1GotRightCanBeReused`.

**Cost.** A summed `CASE` on a product of columns can still share one total fewer than it did.
