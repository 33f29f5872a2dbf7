# One draw of noise could meet two inputs

**Found by:** The outside checks of release 0.2.0.

**How it showed:** After a catalog rollback, one job read twice gave two tables that differed in just the cells of two patients.

**Cause:** A charge pinned a version's number, which a rolled-back catalog gives out again, and no plan.

**Fix:** A charge pins the content of its loads and its plan, and the noise is keyed by its input too. The fix is part of [the work that was
kept](../unreleased-work.md), and [the outside check](../outside-check.md#each-fault-on-release-020) says how its tests did on 0.2.0.

**Test:** `TestAChargeIsComputedOnlyForItsOwnPlanAndLoads`, `TestOneSeedOnTwoInputsGivesIndependentNoise`.

**Cost:** The ledger and receipts have format 3.
