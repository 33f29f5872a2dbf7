# A job on shared tables got `no_majority` after a restart

**Found by** a tester of restarts, once.

**How it showed.** A job that was on its way during `restart-shard` was told that the shard had no majority, though it had.

**Cause.** [The home turned its answer away](answer-from-forgotten-purchases.md) with the status for a shard that lags. Its node then sent the same answer for ten seconds, and gave up.

**Fix.** The home says that the node is stale, which has it work the answer out again.

**Test.** `TestAnAnswerFromBeforeARestoreIsWorkedOutAgain`, which had expected the wrong status.
