# Under steady loads, a drill said that a sound vault lacked rows

**Found by** a tester of the vault.

**How it showed.** Every drill failed that took longer than the time between two merges.

**Cause.** It began again from the first file whenever one had been replaced, and after five tries reported what the last had missed.

**Fix.** It reads only the new files under the newer catalog. A file counts as lost only if a catalog that was read after it was missed still names it.

**Test.** `TestACheckOfTheVaultCoversPinnedRowsAndReadsNothingTwice`.
