# With competing events, the log-rank test parted equal arms

**Found by** a tester of the statistics.

**How it showed.** Two arms had equal hazards, and one had many competing events. With yearly steps and 200,000 patients, 11 of 12 p-values were under 0.05.

**Cause.** The test used the curve's patients at risk, in which a competing event counts for its whole place. That arm then expected too many events, and the bounds for other orders did not cover it.

**Fix.** The test has its own count, for which a competing event is censoring. The tester's six cohorts then gave no false difference. Curves are as before.

**Cost.** The test allows for any order of those events within a part too, so it is as cautious as with that much censoring.

In six settings with equal hazards, it found a difference in 0 to 8 of 100 cohorts, and in 3% of all. The three settings with yearly steps and heavy switching gave 0, so there it has lost power.
With steps of 90 days, it found hazard ratios of 1.2 and 1.3 in all of 200 cohorts of 20,000.

**Test.** `TestTheLogRankTestTakesACompetingEventForCensoring` got 0.004 for 0.74 without the fix.
