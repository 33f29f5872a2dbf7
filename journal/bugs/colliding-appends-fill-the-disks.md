# Appends that collided filled the disks

Found by a trial of loading. Thirty small appends at once left up to 117 copies of the data, and on a small disk stopped the cluster.

**Cause.** Each lost attempt's blocks were kept for the six hours of a lease. With a full disk the catalog had no leader, and then no lease ever ended.

**Fix.** A node is told what each load was made against, and deletes its blocks as soon as another has overtaken it. Thirty first attempts can still be on a disk together, so loads also
leave a tenth of it free, up to 1 GiB. `TestTheBlocksOfALoadThatHasLostGoAtOnce` and `TestALoadLeavesTheLedgerRoomOnTheDisk` show it.

A node that restarts forgets what its uncommitted blocks were made against, and keeps those for a lease. While the catalog has no leader no lease ends, which is right: the node can't know what was committed.
