# Granted jobs behind a slow shard keep others waiting (open)

Found by the tester of the record. With 64,000 wide jobs unlocked while one shard's syncs took 0.8 s, another analyst's job on the sound shard waited over five minutes.

**Cause.** By the code, a home starts granted jobs in one order for all analysts and datasets. Those that await the slow shard fill the 128 places, and then one starts in a turn.

**Not fixed,** and no fix was tried. Jobs could start in turn by analyst, or by the shards that they need.

**Test.** `test/known/cases/granted-queue-behind-slow-shard.py`, which is expected to fail.
