# A restore spends an abandoned hold

**Found by** the second reader of [the final check](../final-check-of-0.5.0.md), whose checker excused it. A job over two shards lost its home, which was then restored. The job was unknown, one of its days had paid for it, and the other had not. That breaks promise 2. The manual describes it, but the known issues did not. Release 0.4.0 does the same.

**Cause.** A restored home [says "committed" of an old attempt with no outcome](../ceilings.md#the-argument), so that no answered job's hold is refunded.

**Fix.** With no allowance, [a commit waits for the vault, so a restored home aborts such an attempt, and a restored shard keeps its holds](../exact-restores.md).

**Test.** `TestALosslessRestoreSpendsNoAbandonedHold`.
