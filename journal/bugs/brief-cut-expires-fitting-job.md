# A brief cut ended a job that fitted

**Found by** a trial of the core. It came with [the wait for an absent day](job-waits-for-absent-day.md).

**How it showed.** Seven nodes, with a day's three holders cut off for eight seconds. `ration query --patience 1s` on that day was queued, and expired. Before, it got 503, and the client's retry ran it.

**Cause.** Every job without data was queued, which binds its ID and starts its patience. An analyst sets a short patience to avoid waiting for budget, and not to give up on an outage.

**Fix.** Only a job with at least five minutes' patience is queued for its data. That is the time in which a job that fits is promised to run. Any other gets 503, as in 0.2.0.

**Test.** `TestAJobWithLittlePatienceOutlastsAnOutageOfItsData`. The command above is now answered after the cut.

**Not taken.** Stopping a job's patience while its data is away would charge a job of patience 0 hours after its client had gone. Undoing the queue would bring back the 503 for every job.
