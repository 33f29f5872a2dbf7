# With competing events, the log-rank test parted equal arms

**Found by** a tester of the statistics.

**How it showed.** Two arms had equal hazards, and one had many competing events. With yearly steps and 200,000 patients, 11 of 12 p-values were under 0.05.

**Cause.** The test used the curve's patients at risk, in which a competing event counts for its whole place. That arm then expected too many events, and the bounds for other orders did not cover it.

**Fix.** The test has its own count, for which a competing event is censoring. The tester's six cohorts then gave no false difference. Curves are as before.

**Cost.** The test allows for any order of those events within a part too, so it is as cautious as with that much censoring.

**Test.** `TestTheLogRankTestTakesACompetingEventForCensoring` got 0.004 for 0.74 without the fix.
