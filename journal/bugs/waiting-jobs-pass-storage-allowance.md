# Waiting jobs stored answers past the storage allowance

**Found by:** A trial of limits and access.

**How it showed:** Two hundred jobs waited, were charged together, and stored five times the allowance.

**Cause:** The allowance was asked when a job arrived, and an answer was counted only once it was stored.

**Fix:** A job that has to wait counts at once for the largest answer that it could have.

**Test:** `TestAWaitingJobCountsItsAnswerAgainstTheAllowance` in `internal/server/pipeline`.

**Cost:** Such a job counts twice if it runs, and once if it expires.

**Tries that failed:** The first script passed without any fix, but only because its cost of 1e-12 is now refused as too low. It was run again at a
cost that is accepted.

**A lead that was dismissed:** A job that is cancelled or expires gets nothing back. That is the documented rule: the allowance is a rate, which refills within a day whatever
becomes of the job, and it lives in the memory of the node that took the job, which need not hear of its end.
