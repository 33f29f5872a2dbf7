# A job that waited through the upgrade got the old, wrong answer

**Found by** a trial of the engine's fixes. It was charged by the new release, and 5,000 readmissions added up to 74.

**Cause.** A job's sampler is stored when it is queued, and [the fixes](../revised-plans.md) went by that. But only a job that was charged already can have had an answer.

**Fix.** A charge that pins its loads' history was made by this release. Such a job of sampler 1 is planned by today's rules, with the noise that it was priced for, if that is at least what
each statistic needs. If not, or if today's rules refuse the query, it is answered as before and has a note that says so. Ending those free of charge would take a planner in the ledger.
Such a job still pays nothing for its time, and gets the largest jitter.

**Test.** `TestAJobThatWaitedThroughAnUpgradeIsAnsweredRightly`.

**Cost.** Such a job may be planned twice.
