# Waiting jobs that had become free kept a paying one out

**Found by:** a trial of the core.

**How it showed:** 200 jobs waited with one question. Once one had paid, the rest left the queue one a pass, and a job that fitted waited for over
five minutes behind them.

**Cause:** A pass counts every waiting job at its full cost, and nothing looked for an answer to reuse unless a client was polling.

**Fix:** The home walks round its queue (`leader/review.go`), and tries the jobs that have a source. That replaces the look that each poll made.

**Test:** `TestWaitingJobsThatBecomeFreeLeaveTheQueue`.

**Cost:** Up to 64 records are read in each tick while jobs wait. A waiting job learns that it is free within 2 seconds, or within a minute in a queue
of 150,000.
