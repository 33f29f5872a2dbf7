# Load alone toppled leaders, and was reported as a lost majority

**Found by:** The outside testers of release 0.2.0.

**How it showed:** A burst of wide jobs, a long queue that was unlocked, or slow writes of answers gave elections and `no_majority` with no fault.

**Cause:** Nothing bounded the work that reached a leader's loop, and every node was given every charged job.

**Fix:** Each node has one [window](window.md), and charged jobs are [leased](leases.md) as nodes have room. The fix is part of [the work that was
kept](unreleased-work.md).

**Test:** `TestAWindowLetsAJobInOnlyWhenAnotherEnds`, `TestALongQueueIsChargedAtOnceAndHandedOutAsNodesHaveRoom`,
`TestSlowWritesOfAnswersKeepNoJobOut`.

**Cost:** The burst on 50 nodes has not been repeated on this code. On the development build it failed no job, but still had elections.
