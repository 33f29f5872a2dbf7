# A last week since the first day is not marked as cut short (open)

Found by the tester of the fixes to queries, with `(visit_date - DATE '2026-01-05') / 7` as the key.

**Cause.** A key counts as a period if it is one around both ends of the range. Integer division rounds towards zero, so week 0 has 13 days.

**Not fixed,** and no fix was tried. Each end would have to be judged by itself. `FLOOR(... / 7.0)` is marked.

**Test.** `test/known/cases/shifted-period-unmarked.py`, which is expected to fail.
