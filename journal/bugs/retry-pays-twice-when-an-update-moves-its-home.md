# A retry paid twice when an update had moved its home

**Found by** reading the fix for revisions, and shown by a tester of retries. One shard answered a job and went away. A lookup's update gave the request another last day, and its retry paid on another shard.

**Cause.** Only the claims of the ID tied the two, and a job goes ahead without shards that are down.

**Fix.** A job first rules out its request's earlier homes: rule 7 of [one meaning](../one-meaning.md), which also has the cost.

The first fix left out the shards of the job's own days, which it needs anyway. A tester showed that such a retry is queued without them, and pays when they return. Now only its home is left out.

**Test.** `TestARetryPaysOnceThoughAnUpdateMovesItsHomeWhileTheFirstIsAway`.
