# Caps and tests beyond a column's max took open spans for closed ones

**Found by** two testers of the refusals about open spans.

**How it showed.** With ends of 9999-12-31 and a `max` of 2039-12-31, `AVG(LEAST(end_date - start_date, 7300))` gave 5,112. `HAVING SUM(end_date - start_date) > 7300` passed nobody, and nobody was covered in a series' year 2040.

**Cause.** Any `LEAST` counted as a cap. Tests had a check of their own, which tried one point, and only if every column in them was a date.

**Fix.** A drift now carries two ranges: its value on an open span as stored, and as it would be. A cap ends it only if the stored value reaches the cap. A comparison is refused if its other side can lie between the two. That replaces the check of lengths, and goes through `Rules.Mends`, as that one had not. A query whose conditions leave open spans out is no longer refused for such a test.

A tester then found `OVERLAPS` of two spans refused under `COALESCE(end_date, '9999-12-31')`. That constant now counts as an open end, and not as a date that a closed span can have.

**More ways past the check,** of which later testers found all but the first two:

| Query | Cause | Now |
|---|---|---|
| A test against a patient's total | A side with no known bound was let through. | Totals and lookups have their bounds, and an unknown side can be anything. |
| A test of a patient's mean length | It was taken to be as large as their open span. | It is diluted by the most spans that a patient can have. |
| `AVG(end_date - start_date)` where `LAG(end_date)` or `MIN(end_date)` is bounded | A bound on any value of the column ended all its drifts. | A drift knows which windows and aggregates it has passed. |
| `end_date < COALESCE(death_date, '9999-12-31')` | The constant was taken for NULL. | It is tried as a case of its own. |
| A count over a span's own `generate_series` | No count was checked. | The series has the drift of its end. |
| `ORDER BY COALESCE(end_date, '9999-12-31'), start_date` | No order was checked. | It is refused. `ORDER BY end_date` runs. |
| The same in `RANK`, `DISTINCT` or a patient's groups | Only dates in an order were checked. | Every key is. |
| `CASE WHEN death_date < end_date THEN death_date ELSE end_date END` | `ELSE` was taken for a false test. | It may also be a NULL one. |
| `LEAD(start_date, 1, end_date)`, and a cap by a window with an empty frame | A default and a frame were not read. | They are. |

**A random comparison** with PostgreSQL, on rows that end on 9999-12-31, then found more: `ABS` of a length, `LEAST(a, b) < date` as a bound on both, and a `WHERE` that comes after a window. So a key is now refused unless it is shown to keep its order, and a value that only some open spans move bounds nothing. Of 30,000 queries, 19,064 ran and four were wrong, each of which compares an end with a capped or rounded copy of itself (`TestRandomQueriesOfOpenSpansAgreeWithPostgreSQLOrAreRefused`). Those are [now refused](two-open-ends-cancel.md).

**Cost.** Some sound queries are refused, such as `LEAST(end_date, death_date)` under `FILTER (WHERE death_date IS NOT NULL)`, though [no longer under `WHERE`](cap-that-cannot-be-null-is-refused.md). A further cap makes them run. Of a tester's 175 queries, four that 0.4.0 answers rightly were refused so.

**Still open.** Other stored dates are taken to lie at most two years after the job's last day. Their whole declared range was tried. It passed the sample questions, but it must refuse `discharge + 30 <= end_date` wherever both columns have one `max`, which is plain use. No rule on stored rows can be right for both, since a span that ends on `max` and one that ends on 9999-12-31 are stored alike.

**Test.** `TestWhatAnOpenEndWouldDecideIsRefused`.
