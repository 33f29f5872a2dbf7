# A stray group ended a wide charge

**Found by** a tester of the queries' fixes. No release has it.

**How it showed.** A quarter's count of patients by five regions paid 40 times as much on each day that it read.

**Cause.** The sixth group, for empty values, put its wide charge just above a quarter of the daily price.

**Fix.** [The choice leaves stray groups out](../groups-of-empty-values.md#the-choice-of-a-wide-charge), and the charge pays for them. That query now costs a fifth more than under 0.6.0.

**Test.** `TestAStrayGroupTakesNoJobsWideChargeAway` in `internal/query`.
