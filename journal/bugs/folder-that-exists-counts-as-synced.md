# A folder that existed counted as synced

**Found by** a reader of the vault's `makeFolder`, and then shown by `durabletest`. The sync of a new folder failed, the write was repeated and confirmed, and a power cut took the folder with its file. A second writer could do the same while the first one's sync was under way.

**Cause.** Whatever a call could see was taken for durable. The same mistake was in five more places:

- A listing showed a file whose sync had failed, and a listed file is not copied again.
- A repeated deletion found no file, and synced nothing. Erased rows could come back.
- A node's own `MakeFolder` trusted a folder whose maker was killed before its sync. Three stores and `ration up` synced only the last of several new folders, or none.
- After a failed sync and a restart, the catalog's copy and its mark were only synced again, which stores nothing.
- After a thinning whose last sync failed, new entries went to a file whose name was not durable.

**Fix.** In a vault, a write, a deletion, a listing and the read of a record each sync every folder on their way. They now do all their work in the folder that they opened, so a sync can't land on a bare mount point. Elsewhere, `durable.MakeFolder` makes the folders. The catalog writes its copy and its mark again when it opens them.

**Cost.** A lone write of 1 KB, three folders deep, took 1.9, 2.4 and 2.6 ms, against 1.6, 1.8 and 2.8, in turn on a shared machine. Listings and the catalog's start were not timed.

**Tests.** `TestWhatIsConfirmedOutlivesAnyFailedWriteAndAPowerCut` in `vault` and in `catalog`, `TestAConfirmedDeletionOutlivesAnyFailedWriteAndAPowerCut`, and `TestAFolderWhoseMakerDiedBeforeItsSyncIsMadeDurable`. The thinning's is `TestNoEntryIsConfirmedUntilAThinnedFilesNameIsDurable`.
