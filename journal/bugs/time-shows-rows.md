# The time of a nearly free job showed rows

**Found by:** The outside checks of release 0.2.0.

**How it showed:** At ρ = 10⁻¹² an empty day took 51 ms, and one with a row 227.

**Cause:** Scans skipped work by what the rows held, and no charge covered time.

**Fix:** A scan's time moves by a bounded amount for each row, the node adds a jitter, and [each charge pays for that](../scan-time.md). The fix is part
of [the work that was kept](../unreleased-work.md), and [the outside check](../outside-check.md#each-fault-on-release-020) says how its tests did on 0.2.0.

**Test:** `TestEveryJobPaysForItsTime`.

**Cost:** Up to 1% of most charges, and a least cost. The price is measured, and not proven.
