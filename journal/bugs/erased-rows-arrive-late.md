# Erased rows reached the vault after their deletion

**Found by** a tester of the vault. The last two rows were known limits.

| Case | How it showed | Cause | Fix | Test |
|---|---|---|---|---|
| `erased-rows-reach-the-vault-after-complete` | A slow upload of a backfill landed after "Complete", and stayed for an hour. | The erasure waited for tasks, and that copy was none. | Each copy is a task, and does not begin if rows were purged since its list was made. | `TestAnErasureWaitsForAFileThatIsBeingCopiedToTheVault` |
| `slow-store-keeps-erased-rows-for-an-hour` | A slow third store got a file after its deletion. The erasure stayed incomplete for an hour. | A deletion overtook the write, and only a restored cluster looked for files that came back. | A process's deletion waits for its writes of that name, store by store. Every listing of the rows, each 30 seconds, has any dead file deleted. | `TestADeletionDoesNotOvertakeAWriteToASlowStore`, `TestAListingFindsAFileThatWasOverwrittenOrHasComeBack` |
| A paused old machine | It outlived a restore, woke after an erasure, and finished its upload to S3. | It looked for a restore only before the upload. | It looks again before it sends the last byte. If it is paused for long after that, the store has closed the connection. | `TestAGuardedWriteThatIsPausedOnItsWayToS3LeavesNothing` |
| Versioning that no write saw | The erasure was complete, though old versions were left that the nodes may not list. | Only a write's reply was examined for a version. | A version outlives its file only if the write or the deletion met versioning, and both replies now leave the note. The bucket's own setting counts too, if the nodes may read it. | `TestVersionsThatNoWriteHasShownAndNoNodeMayListHoldUpAnErasure` |

**Cost.** A small file of rows leaves in two packets. No call is added.

## What is left, and the fix that failed

A request that has wholly left an old machine can still land late, if a proxy holds it through a restore and an erasure. `TestKnownAGuardedWriteThatAProxyHoldsBackLands` shows that. The same goes for a pause just before the last byte, at a store that never times a request out.

Only a multipart upload can be called back. So every file of rows was first sent as one, with a draft that an erasure aborts. That closed the case on MinIO, but took five calls in place of one.

| | With drafts | With single requests |
|---|---|---|
| A load of 200,000 rows into one local MinIO, median of 12 | 0.72 s | 0.60 s, with 0.6.0 |
| `test/together` with three stores, at a load of 170 to 220 on 32 cores | 64 loads in 11 minutes | 333 loads in 8 minutes |

Merges fell behind, and the test failed, in both runs with drafts. At that load it also failed in the one run without them. By reading, the pacer also takes four round trips to a distant store for queueing, and would slow to one upload at a time. So the drafts were taken out again.
