# A sum of spans' lengths counted an open span until the column's max

**Found by** the author of the check on tests of a length, as its limit.

**How it showed.** With ends of 9999-12-31 and a `max` of 2039-12-31, `SUM(end_date - start_date)` gave neither PostgreSQL's number nor the days covered so far.

**Cause.** Only tests were checked for telling the two dates apart.

**Fix.** `lower/openend.go` follows each end through arithmetic, choices, subqueries and unions. Sampler 4 refuses a sum, mean or variance that grows with an end, unless the query caps that or has a condition that bounds it from above. Trying the expression at two dates, as tests are, would miss a length under `CASE WHEN plan = 'x'`.

A tester of that fix found three gaps, now closed: a cap that can be NULL, the `ON` of a left join, and a bound that open spans pass. A test of the end alone is now tried at `max`, which also accepts a label for closed spans.

**Cost.** The refusal reads no row, so a table whose spans have all ended also needs `LEAST`. Keys, percentiles and `MAX` show the stored date, as for any clamped value: a median length is right unless half of the spans are open.

**Test.** `TestASumThatAnOpenEndWouldDecideIsRefused`.
