# The cap protected a patient's day, and not the patient

**Found by:** The outside checks of release 0.2.0.

**How it showed:** One modest query named a frequent patient's diagnosis in 99 of 100 trials.

**Cause:** Each day had its own cap, and a patient could be on any number of days.

**Fix:** A schema [limits a patient's days in a year](../days-per-year.md), or says that it protects only a day. The fix is part of [the work that was
kept](../unreleased-work.md).

**Test:** `TestNoOrderOfLoadsPassesAPatientsDays`, `TestLoadsAtOnceShareAPatientsDays`.

**Cost:** Frequent patients' further days are dropped. Stored datasets keep their old unit.
