# A late change undid a newer one

**Found by** a trial of the clients. A proxy delivered the first try of `--limit intern=5` after `--limit intern=0` was confirmed, and the intern spent. Late drains and revocations did the like.

**Cause.** Every copy of a request was a new change, on top of the newest state, even if its caller had gone.

**Fix.** See [the rule for late changes](../late-changes.md).

**Test.** `TestAChangeAppliesOnceAndNeverOverALaterOne`, `TestALateChangeOfPolicyUndoesNothing`, `TestALateRevocationOrTokenUndoesNothing`, `TestALateDrainDoesNotUndoAResumeThatChangedNothing`, `TestALateAcknowledgementEndsNoNewerReport`.
