# `OVERLAPS` ignored a time's zone, and `CET` was unknown

Script: `overlaps-ignores-the-sessions-zone`.

**Found by** a tester of the fixes to PostgreSQL's door and to access.

**How it showed.** In Berlin, a period that ended at a midnight of UTC missed that day's rows. In the zone `CET`, a query that compared `date_trunc` with a parameter was refused.

**Cause.** The parser spells `OVERLAPS` with casts to date, so its ends were typed as dates. The door took only names of zones that have a slash.

**Fix.** The parser keeps the ends as they were written, and they are typed as timestamps. Any name in Ration's own zone database is taken.

**Test.** `TestAnInstantIsReadInTheSessionsZone`.
