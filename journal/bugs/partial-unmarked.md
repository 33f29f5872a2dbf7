# A month that was cut short was not marked beside other keys

**Found by** a trial of answers, with `GROUP BY month, weekday` over 3 to 16 December.

**Cause.** The whole tuple of date keys was compared on the days inside and outside the range, so any key that changes overnight hid the cut. A key that read a second column was not looked at.

**Fix.** The periods are taken from inside all keys. A row is partial if each of its keys allows some day of a period that is cut. Grouping by the date itself marks nothing.

**Test.** `TestPartialPeriodsAreMarked`.

**Cost.** See [revised plans](../revised-plans.md).
