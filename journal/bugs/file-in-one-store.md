# A file in one of three stores passed for stored

**Found by** the fault test of all features together, whose drill failed now and then, and by a tester of the vault (`rebuild-leaves-a-file-on-one-store`).

**How it showed.** A node died after its write had reached one store. The status was healthy, the drill failed, and the rebuild that it advised did not copy a log or an answer. After the loss of that store, a shard could not be restored.

**Cause.** Only the writer knew that a write had missed a store. Others saw the file in a listing, or read it, and left out their own write. A rebuild read any one copy of a log, and no answer.

**Fix.**

- Whoever would leave out a write lists in `vault.Confirmed`, which shows only files that two stores have. A reading that stands for a write puts the missing copies back, and fails unless there are two.
- A write to three stores runs on after its caller has given up, and any store that did not acknowledge it is behind.
- The stores are compared when a node starts, unless it stopped with no write under way. They also are when a node leaves, or opens the vault anew. The upgrade to this release thus mends what 0.6.0 left on one store.
- A rebuild reads each store's copy of every log and answer.

**Tests.** `TestAFileWhoseWriterDiedIsNotTakenForStoredAndIsCopied`, `TestAWriteThatItsCallerGivesUpStillReachesEachStore`, `TestAFileInOneStoreIsCopiedAfterACrashAndByARebuild`, and the simulation in `TestAnyOneOfThreeSoundStoresCanBeLost`.

**Cost.** After a crash, the three stores are `behind` until they have been [compared](../narrow-catch-ups.md), and an erasure waits for that. Jobs do not. A node's stop may take 2 seconds longer. Its `data_dir` then has the empty file `vault.settled`.
