# Two late nodes of five froze three shards, if their marks were late too

**Found by** a trial of the operator's tools. Once both disks were mounted, each node set its sound ledger aside.

**Cause.** The groups that kept a majority gave the node's seat to the mount point's folder, and only the hidden mark file knew that disk.
So the true disk took its peers' sighting of a later one for a rollback, as in [an earlier bug](start-before-mount.md).

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script, with real mounts, showed the bug before and passes now.
