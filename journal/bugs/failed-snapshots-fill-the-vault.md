# Failed snapshots filled the vault

**Found by** a tester of long histories.

**How it showed.** One large write in twelve failed for a while. A bucket of 600 MB then held 536 MB in 14 unfinished snapshots of one shard, and no job was answered again.

**Cause.** A snapshot ended at its first failed part, and began again under a new ID. Only a snapshot that had succeeded led to any deletion.

**Fix.** [A part is sent again, and a leader deletes abandoned snapshots.](../resuming-uploads.md) The same script now leaves one snapshot, in 118 MB.
A vault that 0.6.0 had filled answered a job 20 and 35 seconds after its nodes started with this release, on a machine with a load of about 100. Ten of those seconds are the sweep's patience.

**Tests.** `TestEachPartIsSentOnceThoughManyWritesFail`, `TestASnapshotGoesOnAfterAnOutage`, `TestAVaultThatAbandonedSnapshotsHaveFilledServesAgain`, `TestASnapshotThatDoesNotFitMakesWayForTheRecord`,
and in `test/known/mended`, `failed-snapshots-fill-the-vault.py` and `vault-that-snapshots-have-filled-serves-again.py`.
