# An answer that had leaked was reused after the upgrade

**Found by** a trial of the engine's fixes. Another analyst sent the query of [the leak](sensitivity-too-low.md) under a new ID, and got 0.2.0's rows, free.

**Cause.** That fix came before [revised plans](../revised-plans.md), and did not change the fingerprint. I had wrongly taken such a reuse for harmless, as the answer was out already.

**Fix.** A plan is marked as revised if only one outcome of some comparison can be planned exactly, which is what the leak needed.

**Test.** `TestOnlyAnAnswerThatSampler1GotRightCanBeReused`. It cost nothing.
