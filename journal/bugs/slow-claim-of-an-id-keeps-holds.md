# A slow claim of a job's ID could keep its holds for 45 seconds

**Found by** a reader of the ledger. It was shown in a test of the leader, and not on real processes.

**How it shows.** Shards go on sending messages, but reply to no claim. The job's holds outlast promise 2's 30 seconds, although its home is well.

**Cause.** Each call ends after 15 seconds, but a claim can make three in a row. Ordered holds make one for each shard.

**Fix.** After 14 seconds, an attempt that waits only for its claim gives its holds back, and takes new ones afterwards. An ordered attempt asks no further shard, and its job waits for the next pass. Both are aborts of the usual kind, so neither can pass a cap.

**Test.** `TestAJobHoldsNothingThroughALongClaimOfItsID`
