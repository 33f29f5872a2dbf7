# Erased rows reached the vault after their deletion

**Found by** a tester of the vault. The last two rows were known limits.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `erased-rows-reach-the-vault-after-complete` | A slow upload of a backfill landed after "Complete", and stayed for an hour. | The erasure waited for tasks, and that copy was none. | Each copy is a task, and does not begin if rows were purged since its list was made. | `TestAnErasureWaitsForAFileThatIsBeingCopiedToTheVault` |
| `slow-store-keeps-erased-rows-for-an-hour` | A slow third store got a file after its deletion. The erasure stayed incomplete for an hour. | A deletion overtook the write, and only a restored cluster looked for files that came back. | A process's deletion waits for its writes of that name, store by store. Every listing of the rows, each 30 seconds, has any dead file deleted. | `TestADeletionDoesNotOvertakeAWriteToASlowStore`, `TestAListingFindsAFileThatWasOverwrittenOrHasComeBack` |
| A paused old machine | It outlived a restore, woke after an erasure, and finished its upload to S3. | A single request can't be called back. | Rows go as a multipart upload with a draft, and the fence is checked once the draft exists. An erasure aborts every draft's upload. | `TestAGuardedWriteThatIsPausedOnItsWayToS3LeavesNothing` |
| Versioning that no write saw | The erasure was complete, though old versions were left that the nodes may not list. | Only a write's reply was examined for a version. | A version outlives its file only if the write or the deletion met versioning, and both replies now leave the note. The bucket's own setting counts too, if the nodes may read it. | `TestVersionsThatNoWriteHasShownAndNoNodeMayListHoldUpAnErasure` |

**Cost.** A file of rows takes five calls to S3 in place of one. Loading 200,000 rows of 29 days into three nodes with a local MinIO took a median of 0.72 s, and 0.60 s with 0.6.0, in 12 loads each on a busy machine.
Records and answers, which jobs wait for, still take one.

**What is left.** A store that answers a multipart upload with 501 or 405 gets single requests, as before. A paused machine's file can then still arrive, and is deleted as any dead file is.
