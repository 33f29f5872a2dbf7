# One flipped bit and one lost disk froze a shard of three

**Found by** [the random faults](../fault-testing.md), in one round of 18. A node whose state was damaged set all of its replicas aside, with their
sound logs and votes. With a second disk gone, no majority was left.

**Fix.** Such a node now keeps its log. While its replicas are stopped it fetches each group's state from any other replica, into a new
database. It takes a state that ends on an entry which its log has, or after its log's end, and then starts as if it had been down. It waits for
peers that cannot answer. A first replica whose log is whole needs no peer. If every node says no, it gives up that one replica.

My first plan was the one for a rollback: keep the vote, drop the log, and wait for a snapshot. It fails on paper in the very case that was seen.
The damaged node is the leader that was sending the snapshot, so its log is the longest, and it could vote for nobody.

A trial found three ways in which the first version gave up too soon: [a peer that had just started](power-cut-mend-gives-up-votes.md),
[one that was being replaced](mend-skips-draining-peer.md) and [a log with a stale end](mend-refuses-state-over-stale-tail.md).

**Still so.** Damage to the *log* or the mark counts as a lost disk, unless it is [one bit](bad-log-bit-and-lost-disk.md). So does a damaged state
whose only sound peer is behind the start of its log.

**Test.** `TestOneBadBitAndOneLostDiskFreezeNothing`. A test that expected a node without its state to stay out now expects it to vote with every
write: `TestReplicaWithoutItsStateForgetsNothing`. The simulator has its own host, and still gives up such a disk. The node is not ready while it fetches.
