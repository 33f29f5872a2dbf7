# A job in flight at a restart was answered from forgotten purchases

**Found by** a tester of restarts. Release 0.4.0 has it too.

**How it showed.** A shared table was bought, and its shard was then restarted without that charge. A job that was on its way got a free answer from it. Its receipt failed every later audit.

**Cause.** The node worked the answer out before the restart, and the new epoch logged it under a later version of the catalog. A verifier excuses only receipts from before a restore.

**Fix.** The answer states how many restores its node knew of before it listed the purchases. A home that has logged more turns it away, and the node tries again. A home that has not gives the receipt a version from before the restore. This starts once every node is upgraded.

**Cost.** Two bytes in such a job's record.

**Test.** `TestAnAnswerFromBeforeARestoreIsWorkedOutAgain`
