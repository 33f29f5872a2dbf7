# A deletion that failed had still cancelled the waiting jobs

**Found by** a reader of the manual.

**How it showed.** A steward deletes a dataset that has no spend. A charge, a load or a silent shard makes that fail, and the dataset opens again. Its waiting jobs stayed cancelled, though [the promise](../../docs/promises.md#to-an-analyst) allows that only for a dataset that is deleted. Nothing was charged or lost.

**Cause.** A shard takes all days of a closed dataset for retired. That one rule is why [the second reading of the spend is final](../erasure.md#deleting-a-dataset), and so why a new dataset of the name can't spend the cap again.

**Fix.** That rule stays, so any entry for a job of a closed dataset still cancels it and charges nothing. But the leader now proposes no such entry while the dataset is closed, or about to be, until its node's catalog has the deletion. It is the same rule as for [a withdrawal that is on its way](../doubt-never-charges.md#a-withdrawal-that-is-on-its-way). A step that the leader missed could only cancel a job, as before.

Release 0.5.0 left this open, since the fix that was then in mind changed the shard's own rule.

**Cost.** After a deletion that was cut off, the jobs wait for some seconds, until the catalog's leader opens the dataset again.

**Test.** `TestOnlyADeletionThatSucceedsCancelsWaitingJobs`.
