# `dataset create` said that its own dataset already existed

**Found by** a trial of the clients, by dropping one reply.

**Cause.** The retry was a new change.

**Fix.** It has the first try's ID, under [the rule for late changes](../late-changes.md). A caller who gives no ID still gets 409.

**Test.** `TestAChangeAppliesOnceAndNeverOverALaterOne`.
