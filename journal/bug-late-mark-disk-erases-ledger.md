# Nodes whose mark's disk was late too threw their ledger away

**Found by** the tester of the operator's tools. Three nodes started before their data disks and their marks' disks were mounted, and the data disks came first.
Every node set its sound ledger aside, the cluster froze, and the next restart deleted what had been set aside.

**Cause.** On the bare mount points a node began a new log and a new mark file. That file then refused the true disk, although it had never met it, and an empty one would have let it pass.

**Fix.** A mark file refuses only a disk that it knows, or may have known. It may have if it has condemned a disk, is full, is damaged or comes from an earlier release, and it keeps an entry that says so.

The first idea was to pass every disk that the file does not name. But condemning a disk erases its name, so an old copy of that very disk would have passed.

**Test.** `TestAMarkFileThatNeverMetADiskDoesNotRefuseIt`. The tester's script, with real mounts, ended with no copy of the charge before the fix, and with three and a healthy cluster after it.

**Cost.** An old copy of a disk that is put into a reinstalled machine, after that has run on an empty one, is now caught only by the peers' marks. That was already so if it was put in first.
Nothing changes on the job's path, and the file's layout is the same.
