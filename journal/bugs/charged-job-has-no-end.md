# A charged job could stay at `finishing` for good

**Found by:** The outside checks of release 0.2.0.

**How it showed:** A waiting job was priced again with another mechanism. A job on a day with no copy was charged and never answered.

**Cause:** The stored request was rounded and planned anew, and nothing asked whether the rows were in reach.

**Fix:** A job keeps the noise that it was priced with. Nothing is charged on days out of reach, and a steward can abandon a charge whose rows are
lost. The fix is part of [the work that was kept](../unreleased-work.md), and [the outside check](../outside-check.md#each-fault-on-release-020) says how
its tests did on 0.2.0.

**Test:** `TestAWaitingJobIsAnsweredAtThePriceThatItWasGiven`, `TestALostDayIsNamedAndChargesNothingUntilItIsLoadedAgain`.

**Cost:** An abandoned job's spend stays.
