# A new folder counted as durable after its sync had failed

**Found by** the new test that fails each write and sync of a store in turn, and then cuts the power. In its model of a disk, the whole Raft log was gone.

**Cause.** A folder was made, and the sync of its parent failed. The next start found the folder, and synced nothing.

**Fix.** The empty folder is removed after that failure, so the next start makes it again.

**Test.** `TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut`, which also runs on the ledger's state, the answers and the rows. The catalog's copy and a folder vault use the real file system, and are not covered.
