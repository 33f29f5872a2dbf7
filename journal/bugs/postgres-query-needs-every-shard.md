# A query in psql needed every shard

**Found by** a tester of faults.

**How it showed.** While another shard had no majority, a repeated or a sorted query failed. Over HTTP it ran.

**Cause.** The search through a query's IDs waited for every shard to say that one was unused.

**Fix.** Such an ID is bound to its days, so only their home is asked.

**Test.** `TestAQueryNeedsOnlyItsOwnShards`.
