# A last week since the first day was not marked as cut short

Found by a trial of the fixes to queries, with `(visit_date - DATE '2026-01-05') / 7` as the key.

**Cause.** A key counted as a period if it was one around both ends of the range. Integer division rounds towards zero, so week 0 has 13 days.

**Fix.** Each end is judged by itself.

**Test.** `TestPartialPeriodsAreMarked`.

**Still open.** Week 0 itself is never marked: taking its 13 days for the period would mark it in every range that starts on the first day. `test/known/cases/shifted-period-unmarked.py` is expected to fail. `FLOOR(... / 7.0)` is marked.
