# Rows of one whole day were marked as cut short

Found by a trial of answers and loading. `GROUP BY` year, month and day marked every row, and so did a year of birth, `EXTRACT(year FROM visit_date) - age`.

**Cause.** [The fix for a month beside other keys](partial-unmarked.md) looked at the period alone, unless a key was the date itself. And it took a year inside any key for the row's period.

**Fix.** A period is cut only if one of its days outside the range has the same date keys as a scanned day. A part of the date in a difference with another column is no period.

**Test.** `TestPartialPeriodsAreMarked`. Over 19,500 random queries, the marks of charges from 0.2.0 did not change.

**Cost.** Planning looks at each scanned day of a cut period twice. If the allowance for notes runs out, the period stays marked.
