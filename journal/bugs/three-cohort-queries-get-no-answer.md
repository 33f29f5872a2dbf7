# Three cohort queries got no answer and no refusal

**Found by** a tester of cohort queries.

| Script | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `quote-of-cohort-shares-gets-no-reply` | A quote panicked. | Its hint knew a cohort by its program, which only the parts of an outer query have. | It looks at every part. | `TestACohortUnderAnOuterQueryHasNoColumnOfOneValue` |
| `count-distinct-over-a-window-is-retried-for-ever` | Every try got 503. | Only the check of the finished program objected, and that was taken for an interruption. | It is refused free, at its place. | `TestAWindowThatCountsDistinctValuesIsRefused` |
| `free-quote-of-nested-coalesce-exhausts-memory` | A quote of 1.2 KB took all memory. | `hasValue` listed a column again for each mention, and counted no steps. | It meets each column once, and is metered. | `TestNestedCoalescesOfThePatientAreNotMultipliedOut` |

**Cost.** The metering adds a few steps to a cohort's planning.
