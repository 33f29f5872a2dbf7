# Checks of a reused answer waited for the jobs that waited for them

**Found by:** A trial of the core, in a fix made an hour before.

**How it showed:** Twelve analysts reused one answer of 10 MB through a node of 4 GiB. Another analyst's small job there took 9 to 15 s, and four of
the twelve got 503.

**Cause:** The fix for `reuse-checks-time-out` made the check reserve memory, from the pool in which the checked jobs hold theirs. It queued behind
the next job, which could not fit until the checked ones let go.

**Fix:** The check takes from the pool for work done for other nodes, for which no holder waits on a job.

**Test:** `TestACheckOfAnAnswerWaitsForNoJobsMemory` in `internal/server/pipeline`.

**Cost:** Checks and scans for other nodes share one pool.

**Tries that failed:** The first fix overlooked the rule that pools are taken in one order.
