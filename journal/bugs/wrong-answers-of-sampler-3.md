# Thirteen more shapes of query had wrong answers

**Found by** testers who compared answers with PostgreSQL's. Each row is named for its script.

All are mended in sampler 4. `expr.Rules` now reaches the binder and the lowering, and each mend goes through `Rules.Mends`. So a job that was charged under sampler 3 keeps its bytes, and a query that a mend touches gets another fingerprint, under which no older answer is found.

| How it showed | Cause | Fix |
|---|---|---|
| `all-keeps-the-total-of-a-rollup-by-day` | The day was taken never to be NULL while `HAVING` was resolved. | A column of a query with grouping sets may be NULL there. |
| `count-under-a-false-exists-has-no-row` | The test dropped the one row of a query without keys. | Such a query is grouped again. |
| `decimal-as-text-loses-its-places-in-a-cohort` | A derived column has only the places that its values need. | A decimal that becomes text is first rounded to its type's places. |
| `first-row-of-all-patients-is-taken-for-each` | The short way for `LIMIT 1` did not check whose rows it sorted. | It does, and the query is refused free. |
| `lateral-count-of-all-patients-counts-only-one` | An outer ID that a subquery repeated counted as the subquery's own. | An ID links or divides rows only if it is of those rows. That also refuses the same mistake in `PARTITION BY`, which no script had. |
| `long-ids-of-a-lookup-are-rounded` | Only the keys of a scan were checked for digits. | An outer query's exact columns are too. Writing the digits out was no choice: receipts hash numbers as floats. |
| `max-groups-keeps-lowest-codes-not-first-groups` | With that limit alone, derived rows had no day. | They have one under any limit. |
| `mean-of-cut-quotients-misses-its-threshold` | Each quotient is cut to nine places, so 1/3 + 2/3 was under 1. | A sum of n cut terms that is within n units of a number with six places is that number. |
| `percentile-of-a-ratio-is-rounded-to-whole-numbers` | A column holds four billion codes, so places were dropped in silence. | The interval covers half a step, and the quote has a note if fewer than five places are left. |
| `range-frame-leaves-out-null-peers` | The distance was added to the stand-in for NULL. | It is not. |
| `sum-over-noisy-groups-claims-to-be-exact` | Intervals of no width were added up. | Such an interval stays only if noise is rare among all groups together. |
| `tied-first-visit-differs` | Each copy of a `WITH` query broke ties by the columns that it read. | All copies sort by the columns that any reads (`tree/ties.go`). The same holds for the copies that grouping sets make. |
| `two-functions-of-one-window-sort-ties-differently` | A later function broke ties by an earlier one's result. | The rows are numbered first. |

**Tried and dropped.** Rounding a sum of quotients to six places broke ties with constants such as `1.0 / 3`, which had been right. Snapping leaves those alone.

**Limits.** The percentile of the script is now 0 within ±0.5: true, but of no use until the analyst adds `LEAST`. Bins that widen as floats do would need a new kind of column. PostgreSQL's own sums of quotients can miss a tie in their last digit, where Ration now gives what exact arithmetic does. `LAST_VALUE` over a `RANGE` that ends at the current row still breaks ties by copy.

**Cost.** A window with two functions that depend on ties sorts once more, and a copied `WITH` query sorts by more keys. Both raise the price of time. Stored answers to the queries that a mend touches are no longer free, even those that were right.

**Test.** `mended_test.go`: each test fails if `Rules.Has` denies sampler 4. `TestRandomCohortsAgreeWithPostgreSQL` now draws the join to a window, the frame and the pair of functions, and then fails too.
