# Going from immediate to paced took all earlier jobs for one hour's

**Found by:** a trial of leads in the core.

**How it showed:** After 30 quiet days under `immediate`, a paced dataset opened only an equal share, and a newcomer's job waited for days.

**Cause:** Arrivals were collected under every policy, and only a step takes them away.

**Fix:** They are collected only while the dataset is paced.

**Test:** `TestJobsFromBeforePacingAreNoStepsDemand`.
