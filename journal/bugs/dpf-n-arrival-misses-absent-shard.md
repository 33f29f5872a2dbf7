# Under `dpf-n`, an arrival never reached a shard that was away

**Found by** a trial of the scheduler's fixes.

**How it showed.** A job over two shards arrived while one had no majority. Its home's days unlocked 1/N, and the other shard's never did. The job went on waiting in a healthy cluster.

**Cause.** Arrivals lived in a leader's memory until the scheduler surveyed them, and its step went only to the shards that it reached. A crash between the two lost them as well.

**Fix.** Steps no longer carry arrivals. The entry that logs a job unlocks its home's days. Other shards hear of it [with its ID](id-names-two-requests.md), from the home's durable list, and
count each arrival once by its number. That replaces [the recount by a new leader](dpf-n-loses-arrivals.md), which could unlock twice. `ration sim` uses the same rule.

**Test.** `TestAnArrivalUnlocksEachOfItsDaysOnceWhicheverShardWasAway`. The trial's script now sees the job run.

**Cost.** A job of 0.2.0 that arrived in the last second before the upgrade unlocks nothing.
