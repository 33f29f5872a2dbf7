# If every disk was mounted late, no node went back to it

**Found by** a trial of disks and upgrades. [An earlier fix](leaderless-shard-lets-nodes-hide-days.md) caused it.

**How it showed.** All nodes started on bare mount points, and the disks were mounted six seconds later. Every request got 503 until the nodes were restarted.

**Cause.** Each node waited for the others to be ready without it, and none could be, since none had the catalog.

**Fix.** A node leaves at once a folder that has had neither the catalog nor any group's state. The trial then showed the same wait with mount points that had an *old* catalog, from an earlier late start or from a peer, so
a folder that is behind the catalog's mark is left at once too.

**Test.** `TestNodesThatAllStartedWithoutTheirDisksGoBackToThem` and `TestANodeLeavesAnOutdatedMountPointAtOnce`.
