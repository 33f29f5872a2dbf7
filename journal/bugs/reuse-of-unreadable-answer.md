# A new job was bound to an answer that could not be read

**Found by:** The outside checks of release 0.2.0.

**How it showed:** With three of seven nodes cut off, new jobs were logged as reused and got 503. If the answer was lost, nobody could ask that
question again.

**Cause:** Reuse looked only at the ledger.

**Fix:** A node reads the answer before the reuse is logged. If it cannot, the job pays. The fix is part of [the work that was
kept](../unreleased-work.md), and [the outside check](../outside-check.md#each-fault-on-release-020) says how its tests did on 0.2.0.

**Test:** `TestAQuestionWhoseAnswerIsLostIsAnsweredAgain`.

**Cost:** A reuse takes one more round trip.
