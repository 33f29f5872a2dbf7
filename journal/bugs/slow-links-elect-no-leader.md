# Very slow links elect no leader

**Found by** a trial of the core. Every link had 0.6 s of delay each way, and lost nothing. After one restart the shard and the catalog had no leader, and a job that fitted got 503 for
over five minutes, against promise 5. Nothing was charged or lost. Jobs ran at 0.1, 0.25 and 0.4 s each way, and not at 0.6 or 0.9.

**Cause,** by reading. The timers in `internal/cluster/replica/core/election.go` are fixed, and shorter than that round trip: a follower stands after a second, and the pause between campaigns doubles only three times from 0.2 s.
The winners stepped down, and on slower links the campaigns failed too.

**Fix.** A new leader waits as long as its votes took: see [judging nodes](../judging-nodes.md#slow-links).

**Test.** `TestSlowLinksElectALeaderThatStays`.
