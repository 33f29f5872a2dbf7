# A date from `make_date` was refused in many zones

**Found by** a tester of PostgreSQL's door. Release 0.4.0 answered these queries.

**How it showed.** In Kolkata's zone, `AGE(day, make_date(2020, 1, 1))` was refused because 1906-01-01 had no midnight.

**Cause.** The [check for skipped midnights](skipped-midnight-plus-a-day.md) let any date that is made from numbers or a text fall on any day.

**Fix.** It reads the one day that `make_date` or `to_date` makes from literals or parameters. One with a computed argument can still fall on any day, so it is still refused, free, in such a zone.

**Cost.** None.

**Test.** `TestNoIntervalIsAddedToADayThatHasNoMidnight`.
