# A bound on the difference of two ends passed for a bound on each

**Found by** the random comparison of open spans with PostgreSQL, on new seeds. Of 31,807 queries that ran, 14 were wrong.

**How it showed.** `AVG(b.end_date - b.start_date)` ran under `WHERE a.end_date - b.end_date >= 0`, and counted open spans until `max`.

| Query | Cause | Now |
|---|---|---|
| A bound on `a.end_date - b.end_date` | It was taken to leave open spans out, but two of them cancel. | Such a value bounds only itself. |
| `LEAST(end_date, max) < end_date` | A capped end was taken to be as early as a closed one. | Its range includes the cap. |
| `HAVING SUM(9000 / length) >= 365` | A total was taken to be as large as its open term. | It can be any multiple of that. |
| `WHERE end_date - LAG(end_date, 1, end_date) OVER w IS NULL` | The default made the value seem never to be NULL. | A value that only some open spans move may be NULL. |
| `HAVING MAX(ABS(death_date - end_date)) > 2000` | One side of `ABS` was taken to rule open spans out. | Both must. |

**Result.** The same 50,000 queries now have no wrong answer, and 31,788 of them run. Of 50,000 on another seed one was wrong, which tests an end's distance from `max` itself.

**Cost.** About one in 700 of the queries that ran is now refused, free, and one in 250 if the end can't be NULL. `b.end_date - a.end_date > 30` no longer shows that `a` has ended, which is so only if all open spans have one end. A tester found that such a difference also bounds nothing where `WHERE` has closed the other span, which 0.4.0 answered rightly. That refusal stays, since the wrong answers were worse.

**Not mended.** `ORDER BY start_date, COALESCE(end_date, '9999-12-31')` can misplace two spans with one start, of which one has no end and the other is stored as `max`. They tie if that end was 9999-12-31, and not if it was 2099-12-31, so no order of the stored rows is right for both. A refusal would stop the usual query for continuous enrolment.

**Test.** `TestWhatAnOpenEndWouldDecideIsRefused`.
