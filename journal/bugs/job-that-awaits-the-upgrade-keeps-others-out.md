# A job that waited for the upgrade kept others out

**Found by** [a trial of queries](../trial-of-queries.md#what-is-left), and shown in a test of the leader.

**How it showed.** A waiting job needed the new release's sampler. A later job on its days fitted, and waited until the upgrade ended.

**Cause.** Each pass gave the room to the first job, which could not use it.

**Fix.** The home leaves such a job out of passes until the catalog changes, as it does at the upgrade's end, or for 30 seconds. Nothing is logged.

**Cost.** The first job may find its room spent.

**Test.** `TestAJobThatAwaitsTheUpgradeKeepsNoOtherOut`. It was also tried on two shards of 0.4.0, with three nodes of four upgraded. A job behind 40 such jobs ran after 4 seconds. Without the fix it stayed behind one.
