# A date from `make_date` was refused in many zones

**Found by** a tester of PostgreSQL's door. Release 0.4.0 answered these queries.

**How it showed.** In Kolkata's zone, `AGE(day, make_date(2020, 1, 1))` was refused because 1906-01-01 had no midnight.

**Cause.** The [check for skipped midnights](skipped-midnight-plus-a-day.md) let any date that is made from numbers or a text fall on any day.

**Fix.** It reads the one day that `make_date` or `to_date` makes from literals or parameters. One with a computed argument can still fall on any day, so it is still refused, free, in such a zone.

**What it uncovered.** The check read only dates such as `'2023-10-08'`, and the planner also takes `'20231008'` and `'2023-10-8'`. A series up to one of those passed a skipped midnight unseen, and counted 200 where PostgreSQL counts 0. Release 0.4.0 did so too, and the refusal of `make_date` had hidden some cases. A tester of this fix found that, and the check now reads a date as the planner does.

**Sums that hide the hour.** The check also refused any interval added to `date_trunc` of a column, if a day of its declared range lacked a midnight. It now goes by what is done with the sum. A cast to `date`, `EXTRACT`, `date_trunc`, `>=` and `<` can't see the hour, and another comparison sees it only if its other side can fall on the day of the sum. What remains, such as a series, does differ on some rows, and a free refusal must not depend on them. A zone's name may be in any case.

**Cost.** None.

**Test.** `TestNoIntervalIsAddedToADayThatHasNoMidnight`.
