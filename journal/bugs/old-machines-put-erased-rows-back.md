# Old machines put erased rows back in the vault

**Found by** a tester of the operator's tools. A site was paused during a backfill and restored elsewhere, and a patient was erased. When the old machines woke, they copied that patient's files to the vault again.

**Cause.** Only a group's log is fenced by its record. Of the writers of rows, the hourly tidying asked whether the cluster was fenced, and backfills, merges and loads did not.

**Fix.** Each write or deletion by the store of rows needs a reading of the catalog's record that is under 2 seconds old, and shows no later epoch than the node's.

**What is left.** A write that has passed that check, and is then paused, still lands. No store can make one file's write depend on another file. Deleting it afterwards could take a file that the restored cluster needs.
That cluster deletes it after its next listing of the vault, in about 30 seconds.

**Cost.** A node that writes rows reads the catalog's record every 2 seconds. That was not measured.

**Tests.** `TestMachinesThatOutliveARestoreChangeNoRowsInTheVault`, and `TestARestoredClusterDeletesAnOldFileThatReturnsToTheVault` for that deletion.
