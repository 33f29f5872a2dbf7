# A deletion that fails still cancels the waiting jobs

This is open.

**Found by** a reader of the manual.

**How it shows.** A steward deletes a dataset that has no spend. A charge, a load or a silent shard makes that fail, and the dataset opens again. Its waiting jobs stay cancelled, though [the promise](../../docs/promises.md#to-an-analyst) allows that only for a dataset that is deleted. Nothing is charged or lost.

**Cause.** A shard takes all days of a closed dataset for retired. That one rule is why [the second reading of the spend is final](../erasure.md#deleting-a-dataset), and so why a new dataset of the name can't spend the cap again.

**Why it stays.** No code was tried. A fix is possible: a shard would hold those jobs back, in the scheduler and at each step of a commit, and cancel them only when told of the deletion. That takes a new field in the ledger's entries, which replicas of 0.4.0 would apply otherwise. A missed step would release an answer from a dataset whose cap is then reset, which is far worse than sending a job again.

**Test.** `TestKnownAFailedDeletionCancelsWaitingJobs`, which is expected to fail.
