# A shard that missed a step kept a job that fitted waiting

**Found by:** A trial of leads in the core.

**How it showed:** After an outage, a job that fitted the unlocked budget waited over five minutes in a healthy cluster.

**Cause:** A pass judged by the newest rates, and the shard by its older ones. Every pass gave the room to a job that the shard then turned down.

**Fix:** A pass sends a shard that is behind the newest rates and forecast, in a step that unlocks nothing.

**Test:** `TestAShardThatMissedAStepJudgesJobsAsTheSchedulerDoes` in `internal/ledger/leader`.

**Tries that failed:** Judging by the highest rate of any shard was considered. A balance would then have offered what no pass grants.
