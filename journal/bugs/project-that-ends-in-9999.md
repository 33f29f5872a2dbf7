# A project whose days end in 9999 broke the list of projects

**Found by** an outside tester, as a lead. It was reproduced in a unit test only.

**How it showed.** A client could not read the reply to `ration project list`.

**Cause.** A wide reserve reaches a year past the project's last day, and no client reads the year 10000.

**Fix.** A reply's wide days end with the calendar, in a project and in a price.

**Test.** `TestAClientCanReadAProjectWhoseDaysEndWithTheCalendar`.
