# An age since a skipped midnight differs from PostgreSQL's

**Found by** a tester of PostgreSQL's protocol.

**How it showed.** In Cairo, `AGE(day, DATE '2023-04-28')` reached three years a day before PostgreSQL's did. A cast of `date_trunc` to `timestamp` also hid that such a day starts at 01:00.

**Cause.** Only added intervals were checked for such days.

**Fix.** That cast is refused on such days too. For an age, the same check would refuse every query of birth dates in many zones. A job has no zone, so the door respells it.
The hour matters only where both dates have one day of the month, and the earlier starts later in its day. There the first date moves a day towards the second.

**Evidence.** In PostgreSQL, the respelt age in UTC gave the years and months of the plain one in Cairo, Kolkata, São Paulo and Asunción, for 453,268 pairs of dates around skipped midnights. The plain age in UTC differed on 14,652.

**Cost.** In such a zone the query is longer, and is another question than in UTC, so it reuses no earlier answer. With birth dates from 1900, a cohort's quoted scan time was up to twice as long. A `CASE` that spells out the age 14 times ran in Tokyo and Cairo, and one with 18 was refused there and ran in New York. With `EXTRACT(day ...)` in the respelling, 11 were too many.

**Test.** `TestAnAgeSinceADayThatStartsLateIsShortOnItsAnniversary`.
