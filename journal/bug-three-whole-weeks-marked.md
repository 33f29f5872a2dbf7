# The last of three whole weeks of weekdays is marked as cut (open)

Found by the tester of the fixes to queries. Releases before did the same for any number of weeks.

**Cause.** [The rule for holidays](bug-holiday-unmarks-cut-week.md) wants 21 days, and `WHERE` narrows three weeks to 19.

**Not fixed,** and no fix was tried. It would have to ask whether `WHERE` tests the weekday, and not count days.

**Test.** `test/known/cases/three-whole-weeks-marked.py`, which is expected to fail.
