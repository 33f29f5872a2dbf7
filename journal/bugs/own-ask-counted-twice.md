# A waiting job was counted against itself

**Found by:** A trial of the ledger and scheduler.

**How it showed:** A job of 0.12 waited over a step. Its analyst's share was then raised to 0.174, and it went on waiting.

**Cause:** A step adds each arrival to what its analyst has asked. The rule for modest jobs wanted room for the cost beside that sum, which already
held it.

**Fix:** An analyst who has asked a block for no more than a share may have a share of it. The rule no longer depends on whether the job has been
counted.

**Test:** `TestAWaitingJobDoesNotCountAgainstItself` in `internal/budget`.

**Cost:** An analyst whose earlier jobs expired may draw a little more, and never over a share. On the 22 simulated workloads all modest jobs still
run, and the average analyst's unanswered jobs move by at most one point.
