# A waiting job paid beside a shared table that was dropped

**Found by** a tester of free answers.

**How it showed.** A job waited under `--reuse own`. After `--reuse anyone`, a dropped shared table made its quote free, but the job kept waiting and then paid.

**Cause.** Waiting jobs are tried in the buyer's rounds, and a dataset with no orders had none.

**Fix.** Any dataset that has ever had an order gets a round when it changes. That costs a reading of its waiting jobs.

**Test.** `TestAWaitingJobIsAnsweredByASharedTableThatWasDropped`.
