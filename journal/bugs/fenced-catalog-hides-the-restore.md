# A node with a fenced catalog did not say that it needs a restore

**Found by** one failure of `TestUpOnABackupSaysThatItNeedsARestore` in the whole suite.

**How it showed.** After all machines were put back with their memory, a job's retry got `catalog_stale` and the advice to use another node, in place of `needs_restore`.

**Cause.** [A fenced catalog accepts no token](old-copies-serve-in-an-outage.md) if the vault has a change that it lacks, and that refusal shared its words with a boot's.
The test's backup lacks such a change only in some runs.

**Fix.** That refusal has the code `needs_restore`, and says what an operator must do.

**Test.** `TestANodeWhoseCatalogIsFencedAcceptsNoToken` always takes that path, and now demands the code. The test that failed is unchanged.
