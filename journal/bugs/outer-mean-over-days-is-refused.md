# An outer mean over facts of a patient's day was refused

**Found by** a tester of the queries' fixes. No release has it.

**How it showed.** Groups by `BOOL_AND(kind = 'out')` and `MAX(age) >= 65` of each patient-day took "too long to plan". Release 0.6.0 answered rightly.

**Cause.** [Holding each chosen row to each ban](outer-mean-counts-impossible-flags.md) tested that the row has the group's keys. Bounds can't show that a day equals itself, so the search tried every day.

**Options.** Of 420 pairs of 15 facts, by patient, day, month or key, sampler 5 plans 304.

| Option | Of those, refused |
|---|---|
| Skip the test if both sides are one unknown | 17, all by month |
| Skip it for any row that was chosen from the group | None. Chosen |

The searches that sampler 6 added also count only a sixteenth of their steps against the limit on a whole query. Each keeps its own limit.

**Another form.** Groups by `COALESCE(n, 0)`, after a `LEFT JOIN` to each patient's count, were refused as too hard. The lack of a match and the count were taken for two facts about the number of rows. But the count exists only where there is a match, so the two can't conflict.

**Tests.** `TestAnOuterQueryCountsTheGroupsOfAJoinedCount` and `TestAnOuterMeanOverFactsOfAPatientsDayOrMonthIsPlanned` in `internal/query`.
