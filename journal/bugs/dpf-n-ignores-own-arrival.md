# Under `dpf-n`, a job was judged without what its own arrival unlocks

**Found by** a trial of the ledger. With N = 10 on fresh days, the quote of a job at 0.05 said that it would probably expire, and the job ran at once. With no patience it did expire, beside 0.1 that it had just unlocked.

**Cause.** The quote read the days as they were. The home queued the job, and ended it before the pass that follows an arrival.

**Fix.** A quote unlocks its copy of the days for one arrival. Under `dpf-n` every job may wait at least four seconds. I first gave it one, and on 40 shards 10 jobs of 40 still expired, as the trial of the fixes found:
their other shards heard of them only after a pass, and the next was a second away. Now none does.

**Tests.** `TestAQuoteCountsWhatItsJobsArrivalWouldUnlock` and `TestAJobWithNoPatienceRunsOnWhatItsArrivalUnlocks`.

**Limit.** A cheaper job that waits may still take what was unlocked, as the policy says. A quote knows of no other job.

**Not taken.** Charging the job in the entry that logs it, which would put it before cheaper ones.
