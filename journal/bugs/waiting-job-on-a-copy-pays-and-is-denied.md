# A job that waited through the upgrade paid, and was denied its answer

Script: `waiting-job-on-a-copy-pays-and-is-denied`.

**Found by** a tester of the fixes to PostgreSQL's door and to access.

**How it showed.** The job read a copy of a hidden column. It was charged after the upgrade, and its analyst got `access_denied`.

**Cause.** A new node hid the copy, and no standing rose, so the shard did not cancel the job.

**Fix.** The end of the upgrade [withdraws the copies](../access.md#copies-of-a-column). Until then, a stored job's answer is checked without them.

**Test.** `TestTheUpgradeWithdrawsTheCopiesThatItHides`.
