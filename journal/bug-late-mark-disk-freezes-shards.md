# Two late nodes of five froze three shards, if their marks were late too

**Found by** the tester of the operator's tools. With `mark_file` on a second disk, as the manual advises, two nodes started before either disk was mounted. Once both were there,
each set its sound ledger aside, and three shards of six stayed frozen.

**Cause.** The groups that kept a majority gave the node's seat to the mount point's folder. Only the mark file on the other mount point knew that disk, and it was now hidden.
So the true disk took its peers' sighting of a later one for a rollback. That is the second half of [an earlier bug](bug-start-before-mount.md), whose fix relied on the mark file.

**Fix.** A node whose mark is not in its configuration folder leaves an empty file there for each disk that it has had (`replica/roster.go`). It never runs without that folder, and a
machine's rollback takes the folder back too. With the default `mark_file` nothing changes.

| Not built | Why |
|---|---|
| Carry the hidden file's marks over, in the process or the machine's memory | The usual remedy is to mend the table of mounts and boot, which loses both. |
| Note only disks that began with an empty mark file | The file on the mount point stays, so the second late start has none. |
| Give up only the group that was sighted | After a true rollback the other groups would be trusted. |

**Test.** `TestDisksThatComeBackWholeAreKeptThoughTheirMarksWereLateToo`, and the tester's script with real mounts.

**Cost.** If somebody restores `data_dir` and `mark_file` but not the configuration folder, from before the disk was replaced, only the marks that peers remember expose it.
