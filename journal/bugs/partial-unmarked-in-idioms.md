# A month made from a date's text was not marked, and a whole week of weekdays was

**Found by** a trial of the clients. With `LEFT(visit_date::text, 7)` or `visit_date - EXTRACT(dow FROM visit_date)::int` as the key, no row was `partial`. With `isodow <= 5` in `WHERE`, the last of four whole weeks was.

**Cause.** A period was known only by its function. And it counted as cut if it went on past the days that pay, even on weekdays that no period counts.

**Fix.** A key without such a function is searched for a part that keeps one value for just a week, month, quarter or year, around both ends of the range. Days past an end don't count
if `WHERE` rules out their weekday all through the range.

**Test.** `TestPartialPeriodsAreMarked`.

**Cost.** See [revised plans](../revised-plans.md).

**Not done.** A period of a date that another column shifts, such as `date_trunc('week', visit_date + stay)`, is not marked. It is a known issue, with `test/known/cases/shifted-period-unmarked.py`.
Each group would have to be worked out for the days outside the range too, and the planner knows groups only for the days that it scans. That was judged too large a change for a missing mark, and was not built.
