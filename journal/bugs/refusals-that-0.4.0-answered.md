# Queries that 0.4.0 answered are refused

**Found by** testers of the refusals about open spans and thresholds. Those about spans [have ended](../open-ends.md).

**How it showed.** Release 0.4.0 answered each of these rightly on the testers' rows. They are now refused, free.

| Query | Rows on which 0.4.0 is wrong | Why it stays |
|---|---|---|
| `MEDIAN(end_date - start_date)` | Over half of a group's spans are open. | A refusal that read the rows would tell of them for nothing. |
| A mean length under `a.end_date < b.end_date` | Open spans end on both 2099-12-31 and 9999-12-31. | Both are stored as `max`. |
| `AVG(1 / (1 + EXP(5 - dose))) >= 0.8` | Doses of 30, 30, 30, 5 and 5, whose mean is just under 0.8 | Nine places make it 0.8. |
| `SUM(1.0 / dose) / SUM(2.0 / dose) >= 0.5` | One dose of 6, which came to 0.499999998 | A sum of quotients has no bounded denominator. |
| `AVG(LEAST(end_date, death_date) - start_date) FILTER (WHERE death_date IS NOT NULL)` | None | An expression is judged once, wherever it stands. [Under `WHERE` it runs](cap-that-cannot-be-null-is-refused.md). |

**Considered, and not built.** A quotient's error could be bounded at the threshold, and not at its largest value. By calculation that is still 0.0004 for a harmonic mean of 144 doses of up to 90 against 30, where a millionth is allowed. The planner could also multiply across by itself, but that only hides the same margin.

**Tests.** `TestKnownSomeSoundQueriesOfSpansAreRefused`, and `TestKnownSomeThresholdsThatSeldomTieAreRefused`, which also shows the two wrong answers of sampler 3.
