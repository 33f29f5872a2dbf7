# A job that fits doesn't run while no copy of one of its days is in reach

**Found by** comparing the promise that such a job runs within five minutes with where blocks are kept.

**How it shows.** Three nodes of seven are down, and they hold every copy of a day. The shard has its majority. A new job on that day gets 503 `data_unavailable`, uncharged, and its retry runs once a copy is back.

**Cause.** Blocks are placed apart from the shards that meter them, so a shard's majority need not have its days' rows.

**Open.** No fix was tried. It would need each day's rows on the members of its shard.

**Test.** `test/known/cases/job-waits-for-absent-day.py`, which is expected to fail.
