# A shard's copies took the room that an erasure needed

**Found by** a reader of [the fix that added them](job-waits-for-absent-day.md#copies-on-the-shards-nodes). Release 0.4.0 had no such copies.

**How it showed.** In the store's simulation, a node kept a fifth of the rows, and had copied the rest for its shard. An erasure and a large load were both refused for lack of room, though they needed far less than those copies took.

**Cause.** The node dropped the copies only when it saw that under twice its reserve was free. A large load is refused before it writes, and a refused erasure's files are soon deleted.

**Fix.** For ten minutes after a node has refused any work for lack of room, it wants no such copy. It starts to drop them at once, and a trial is repeated for five seconds. So the same command passes if they are gone by then, and otherwise its repeat does. As before, a copy is dropped only once all of its keepers vouch for theirs.

**Cost.** During those minutes, that node can't stand in for a bucket whose keepers are all down. It then fetches the copies again. The refused work need not have fitted without them.

**Test.** `TestAShardsCopiesMakeWayForARewrite`
