# The last of three whole weeks of weekdays was marked as cut

Found by a trial of the fixes to queries. Releases before did the same for any number of weeks.

**Cause.** [The rule for holidays](holiday-unmarks-cut-week.md) guessed the unwanted weekdays from the scanned days. It wanted 21 of them, and `WHERE` narrows three weeks to 19.

**Fix.** `WHERE` itself is asked. A weekday is unwanted if one of its tests rules it out in each of the five weeks around the end, and lets another through. No holiday or range does that, so the range's length no longer matters.

**Test.** `TestPartialPeriodsAreMarked`. The scripts of the four earlier finds about these marks pass on a cluster.

**Cost.** Weekends that are left out by their dates, or in one `CASE` with holidays, count as wanted, so that week is marked.
