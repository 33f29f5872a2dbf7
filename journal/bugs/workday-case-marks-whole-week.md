# A whole week of workdays is marked beside a holiday (open)

Found by the last retester of SQL. One `CASE` in `WHERE` left out weekends and a holiday, and the last of eight whole weeks was marked as cut short. The figures were right.

**Cause.** Since [a fix](three-whole-weeks-marked.md), a test that differs between weeks rules out no weekday.

**Not fixed,** and no fix was tried. That fix stays: over 4,000 generated queries it took the false marks from 1,259 to 223, and lost no true one.

**Test.** `test/known/cases/workday-case-marks-whole-week.py`, which is expected to fail.
