# A second sync hid a failed write, and confirmed rows were lost

**Found by** a tester of the stored rows.

**How it showed.** The disks failed writes for five seconds after a load. The merge was then committed with files that were only in the page cache, and the sound files that they replaced were deleted.

**Cause.** A file got its name first, and was synced later. Linux reports a failed write once and marks the pages clean, so the next try found the file in place, and its sync succeeded.

**Fix.** A file of rows gets its name only after the descriptor that wrote it has synced it. So a failure leaves nothing for a later try, or a later process, to trust. If the folder's sync fails, or that of a file which an earlier process left, every file that was not yet known to be durable is written again.

Keeping the late sync, and only remembering its failure, would be faster. But a restart forgets the failure, and the next process would pass the file.

The other places that sync were read too:

| Place | After a failed sync |
|---|---|
| The Raft log, the answers, the marks | The same bytes are written again. The log and the answers do so at the next start too. |
| Pebble | The folder is frozen, and the next start writes a new manifest. |
| Day blocks, a folder vault, configuration | The draft is deleted, and never gets its name. |
| A node's copy of the catalog | The running node writes the entries again. After a restart it does not, but each has a checksum, and a copy that ends before its mark is fetched from the peers. |

**Cost.** A merge waits for each file's sync, and spare copies and trials are synced too. Loading and merging five million rows of three years on three nodes of one machine took 3.0 to 4.4 s before, and 3.1 to 3.6 s after, in three alternating runs each. A disk with slow syncs was not tried.

**Test.** `TestAFileThatIsConfirmedAfterAFailedSyncOutlivesAPowerCut`. `TestAPowerCutDamagesNoCopy` replaces a test that allowed damaged spare copies.
