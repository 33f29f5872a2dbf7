# A year that is cut short is not marked beside a season (open)

Found by a trial of answers and loading. Up to 30 September, a winter of October to March had 90 days in that year and 182 in the one before, with no mark. 0.2.0 does the same.

**Cause.** The year and the season together are taken for one period, and only the run of days at the range's end is looked at. That run is the whole summer.

**Not fixed,** and no fix was built. Looking a year ahead for a group that comes round again would mark every row of `GROUP BY` the month's number. Judging the year apart from the season needs
several periods at each end, where the marks know one.

**Test.** `test/known/cases/year-by-season-unmarked.py`, which is expected to fail.
