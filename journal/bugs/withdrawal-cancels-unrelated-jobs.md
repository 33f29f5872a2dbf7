# Hiding one column cancelled all of an analyst's waiting jobs

**Found by** a trial of access rules in 0.4.0.

**How it showed.** A job that read no hidden column was cancelled, and lost its place in the queue.

**Cause.** A shard can't read SQL, so it knew only that the analyst had lost some of the dataset.

**Fix.** The home has its node [check each job again](../access.md#a-withdrawal-binds), and logs which of them outlast the withdrawal.

**Cost.** One check and one entry for each such job. A job is still cancelled if its charge is being logged together with the withdrawal, and so are all until every node runs 0.5.0.

**Test.** `TestHidingAColumnSparesWaitingJobsThatDoNotReadIt`, `TestAJobThatOutlastedOneWithdrawalIsBoundByTheNext`.
