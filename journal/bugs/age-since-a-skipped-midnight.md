# An age since a skipped midnight differs from PostgreSQL's

**Found by** a tester of PostgreSQL's protocol.

**How it showed.** In Cairo, `AGE(day, DATE '2023-04-28')` reached three years a day before PostgreSQL's did. A cast of `date_trunc` to `timestamp` also hid that such a day starts at 01:00.

**Cause.** Only added intervals were checked for such days.

**Fix.** That cast, and an age since a constant, are now refused on them too. An age since a column's date is **still open**. The same check would refuse it if the column's declared range has any such day, which for dates of birth holds in many zones.

**Test.** `TestNoIntervalIsAddedToADayThatHasNoMidnight`, and the known case `age-ignores-a-skipped-midnight`.
