# An interrupted restart deleted the survivor's jobs

**Found by** a tester of restarts.

**How it showed.** The node that restarted a shard was killed just after the catalog had the new epoch. A second restart began from nothing, and retries of paid jobs were refused.

**Cause.** A node deleted its replica as soon as the catalog named a later epoch. The copy was not durable yet, and can't be: it needs the days that were loaded by that very change.

**Fix.** Such a replica now stops taking messages and ticks, and is deleted only once the later epoch has a leader. A restart copies the latest epoch that any node has, and counts the restarts between. It also waits for a survivor that is still applying its log.

**Why that is safe.** The kept replica can neither vote nor lead, so it is as good as deleted for its group. Its state is a prefix of what was committed, and the second restart fills every day that is loaded by then.

**Limits.** The new epoch is on one disk for its first second, as the survivor was.

**Test.** `TestAnInterruptedRestartKeepsTheJobsOfItsSurvivor`, which failed three times in three without the fix.
