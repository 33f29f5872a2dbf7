# An interval was added to a day that has no midnight

**Found by** a tester of time zones at PostgreSQL's door.

**How it showed.** In Santiago, 6 September 2026 starts at 01:00. `date_trunc('day', day) + interval '1 day' = '2026-09-07'` is false for it in PostgreSQL, and Ration counted its rows. A daily `generate_series` of dates keeps that hour in the same way.

**Cause.** The planner's only instants are starts of days, and a job has no zone.

**Fix.** The typing pass bounds the dates of each `timestamptz` to which an interval is added. The door refuses the query, free, if those can include a day whose midnight the session's zone skips. Refusing by the zone alone would have refused São Paulo, Rome and Tokyo, which skipped midnights long ago, and the end of a month in Santiago.

**Limits.** A date that is built from numbers, or moved by a column, counts as any day. Only the years 1900 to 2200 are checked, and no zone that is given as a POSIX rule.

**Test.** `TestNoIntervalIsAddedToADayThatHasNoMidnight`.
