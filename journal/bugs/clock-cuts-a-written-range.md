# `CURRENT_DATE` cut days that a query named

**Found by** a tester of 0.6.0's SQL.

**How it showed.** A count of 1 to 4 December was 100 for 400, since it tested an age against `CURRENT_DATE`, and read one earlier day of a table that had no later one.

**Cause.** The range stopped at the last day that all named tables had, whatever was read of each, and whether or not its end followed the clock. An open end did the same.

**Fix.** Only a table that would be read past its loaded days cuts the range, and never before a loaded day that the query names. An end follows the clock if it differs
when the query is read 800 days later. A retry keeps the range of its first try.

A tester of this fix found that it kept only the days of events, so members who enrolled on named days were counted as 0 for 100. A span's latest start now counts too.

**Cost.** A new job whose end is open or follows the clock finds its days once more, or twice with the clock and several tables. A query that names a day which one of its tables lacks is now refused.
So is one whose tables' loads end on different days, if only the schema bounds an end, as in `day < birth_date + 365 * 65`. It needs `to`.

**Test.** `TestARangeStopsEarlyOnlyWhereItsQueryLeavesThatOpen`, and `TestAnOpenEndKeepsTheStartsOfSpansThatItsQueryNames`.
