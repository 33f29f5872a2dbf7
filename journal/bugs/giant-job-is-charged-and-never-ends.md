# A job that only a removed node had memory for never ended

**Found by** a tester of the newest repairs.

**How it showed.** A top ten of 6 million totals waited, sent through the one large node. That node was removed. The job was then charged, and neither answered nor abandoned, and it kept an erasure from completing.

**Cause.** Each node declined it for a larger one, and nothing asked whether there was any.

**Fix.** Such a job states its size, and each node's report states the largest that it can work on. Once every node says that it is too small, a waiting job is cancelled uncharged. A charged one is named in the status, and `ration abandon` takes it. That is left to a steward, since more memory would still answer it.

**Limits.** A silent node counts as large enough, so a job may be charged and wait until that node is back or removed. A job that 0.4.0 queued gets its size when it is planned again, which a second tester found missing. One that 0.4.0 planned, and that was charged before the upgrade ended, gets it [from the nodes that decline it](giant-job-is-abandoned-unasked.md).

**Tests.** `TestAWaitingJobThatNoNodeHasMemoryForEndsUncharged`, `TestAChargedJobThatNoNodeHasMemoryForCanBeAbandoned`
