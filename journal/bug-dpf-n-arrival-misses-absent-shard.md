# Under `dpf-n`, an arrival never reaches a shard that was away

**Found by** a tester of the scheduler's fixes.

**How it shows.** A job over two shards arrives while one has no majority. Its home's days unlock 1/N, and the other shard's never do. The job goes on waiting in a healthy cluster.

**Cause.** The home forgets an arrival once the scheduler has surveyed it. The step goes only to the shards that the pass reached, and a shard that catches up unlocks nothing for it.

**Open.** No fix was tried. A home could keep an arrival until each of the job's shards has taken it.

**Test.** `test/known/cases/dpf-n-arrival-misses-absent-shard.py`, which is expected to fail.
