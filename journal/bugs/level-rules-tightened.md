# Unreleased tuning made jobs wait that 0.2.0 ran

**Found by:** The script for `missed-step-starves-job`, whose first job no longer ran.

**How it showed:** A first job of a fifth of the cap waited on a new dataset, and an analyst with a large appetite had no floor. Release 0.2.0
promised both.

**Cause:** Unreleased work had lowered a level's advance to a tenth of the cap, and dropped the floor of an eighth of the level.

**Fix:** Both rules are those of 0.2.0 again.

**Test:** `TestWhatALevelAllows` in `internal/budget`, as released.

**Cost:** With `own-ask-counted-twice`, up to one point of the average analyst's jobs on the simulated workloads.

**Tries that failed:** The first comparison showed no difference at all, because the program that it ran had been built without the change.
