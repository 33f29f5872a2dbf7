# A shard's copies took the room that an erasure needed

**Found by** a reader of [the fix that added them](job-waits-for-absent-day.md#copies-on-the-shards-nodes). Release 0.4.0 had no such copies.

**How it showed.** In the store's simulation, a node kept a fifth of the rows, and had copied the rest for its shard. An erasure and a large load were both refused for lack of room, though they needed far less than those copies took.

**Cause.** The node dropped the copies only when it saw that under twice its reserve was free. A large load is refused before it writes, and a refused erasure's files are soon deleted.

**Tried, and undone.** For ten minutes after a node had refused any work for lack of room, it wanted no such copy. Both commands then passed in the simulation, whose disk has no reserve. On real disks, a tester could show no benefit in four layouts, but did see the cost: the copies were still missing 40 seconds after room had returned.

**Fix.** The thresholds for fetching and keeping those copies now lie above the room that the node needs to rewrite all that it keeps of its largest dataset. That needs no memory of refusals, and the copies return as soon as the room does.

**Cost.** A tight disk has fewer such copies. With a vault, [a stand-in](../stand-ins-for-rows.md) makes up for that.

**Test.** `TestAShardsCopiesLeaveRoomForAnErasure`. The bug has not been seen on real processes.
