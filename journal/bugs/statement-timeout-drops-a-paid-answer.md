# A timeout dropped a paid answer

**Found by** a tester of this round.

**How it showed.** With `statement_timeout` set, a query that had paid and then took 12 seconds got an error.

**Cause.** The wait for a paid job's answer ended with the timeout.

**Fix.** One loop follows a job by its ID, and nothing cancels it once the job has paid.

**Cost.** While a paid answer is held up, only closing the connection ends the wait.

**Test.** `TestATimeoutLeavesAPaidQueryItsAnswer`.
