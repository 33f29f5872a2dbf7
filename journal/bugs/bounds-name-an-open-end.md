# A column's bounds turned an open end into a named one

**Found by** a tester of 0.7.0's fixes, before their release.

**How it showed.** Visits were loaded further than labs, and a query left its end open. With `v.day < born + 365 * 65`, it was refused for a day of labs that it never named. A lower limit on age did the same at the first day.

**Cause.** An open end never cuts off a loaded day that the query names. The greatest `born` gave visits a last day in 2064, which passed for a written one.

**Fix.** If a named end would keep days beyond the cut, the statement is bound again, with every date's and integer's bounds 400 years wider (`WrittenReads`). An end that is open there names no day.

**Cost.** A second binding, only for a job that would otherwise have been refused or lengthened.

**Test.** `TestAnEndThatFollowsFromAColumnsBoundsIsOpen`, and `test/known/mended/age-limit-turns-an-open-end-into-a-named-one.py`.
