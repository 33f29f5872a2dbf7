# If every disk was mounted late, no node went back to it

**Found by** the tester of disks and upgrades. [An earlier fix](bug-leaderless-shard-lets-nodes-hide-days.md) caused it.

**How it showed.** All nodes started on bare mount points, and the disks were mounted six seconds later. Every request got 503 until the nodes were restarted.

**Cause.** Each node waited for the others to be ready without it, and none could be, since none had the catalog.

**Fix.** A node leaves at once a folder that has had neither the catalog nor any group's state.

**Test.** `TestNodesThatAllStartedWithoutTheirDisksGoBackToThem`.
