# Nodes whose mark's disk was late too threw their ledger away

**Found by** a trial of the operator's tools. Three nodes started before their data disks and their marks' disks were mounted, and the data disks came first.
Every node set its sound ledger aside, the cluster froze, and the next restart deleted what had been set aside.

**Cause.** The mark file that was begun on the mount point had never met the true disk, and refused it.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script, with real mounts, showed the bug before and passes now.
