# A bucket that was emptied under load and rebuilt could not be restored from

**Found by** a tester of the vault.

**How it showed.** The rebuild ended healthy, but a shard's record named a snapshot and chunks that were gone.

**Cause.** MinIO lets `If-Match` create a file, so a busy leader put its record back. The rebuild left each record that it found, and nothing checked a record's files.

**Fix.** A leader checks those files after every failure and then regularly, and ships a new snapshot if one is missing. The status names that meanwhile, and a backfill ends only when every record has its files.

**Test.** `TestALeaderReplacesTheFilesThatItsRecordLacks`, `TestARebuildMendsARecordThatIsDamagedOrNamesLostFiles`.
