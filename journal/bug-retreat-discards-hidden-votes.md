# A node that went back to its hidden folder threw that folder's votes away

**Found by** the tester of the operator's tools. A node had `mark_file` beside `data_dir` on one late disk, and healed on the mount point. The disk was mounted, and another node of three
lost its own just then. The node [went back](bug-late-witness-freezes-cluster.md) for the folder's votes, set them aside, and the shard stayed frozen.

**Cause.** It returned to the folder by a handle, but opened the mark by its path. That was now the mounted disk's file, which had never met the folder.

[An earlier fix](bug-late-mark-disk-erases-ledger.md) made the tester's script pass. But a mark file from an earlier release, or one that has condemned a disk, still refuses every disk
that it does not name. With the mark cut to the length of 0.2.0's, the script froze the shard as before.

**Fix.** A node that leaves a folder keeps its mark file open too, and goes back with both.

**Not built.** Telling the log to trust that one disk would also have passed it after it was condemned.

**Test.** `TestANodeGoesBackToItsMountPointWithTheMarkThatItHadThere`, and both forms of the script, with real mounts.

**Cost.** One more open file.
