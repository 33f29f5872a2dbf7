# A job on days that had been loaded was refused for good

**Found by** the check of a record of requests against the promises. An earlier day was loaded beyond a cut, and a job over it and a later day got 422.

**Cause.** Only the job's home was asked whether the catalog was newer, and a first load waits only for the shards of its own days.

**Fix.** Under [the rule for stale copies](../stale-copies.md), the refusal needs the catalog's majority or every shard of the job's days. The job needs those shards anyway.

**Test.** `TestADayThatWasLoadedBeyondACutIsNotDenied`.
