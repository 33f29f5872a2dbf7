# The answers of a shard that was restored later were called lost

**Found by** a tester of the fixes to restores, before 0.5.0 was released.

**How it showed.** After `restore --all`, the status asked a steward to acknowledge the loss of answers that the vault had.

**Cause.** A refill reads only the periods that the running shards list. It then recorded how many answers it had sought, and any smaller number counted as tried.

**Fix.** It records the loss itself, as the walk began: the count, and the first and last times. Any other loss gets a walk of its own.

**Cost.** If only some answers come back, the vault is read once more before the rest count as lost. During a rolling upgrade, a loss can be acknowledged only through a node of the same release as the catalog's leader.

**Test.** `TestARefillForOtherAnswersDoesNotMakeTheseLost`.
