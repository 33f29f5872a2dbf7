# The list left out a paid job, though the vault was in reach

**Found by** a tester of the core, and [listed as a known issue](job-list-omits-paid-job.md) since.

**How it showed.** A job ran while its analyst's index was down. Its home then went down and the index came back, and the list lacked the job.

**Cause.** Only the home knew of it.

**Fix.** Such a job first writes [an intent](../intents.md), and the list adds the intents of the homes that don't answer. It shows the job as `unavailable`. With no vault, no running node can know of the job.

**Tests.** `test/known/mended/job-list-omits-paid-job-beside-a-vault.py`, and `TestABoundIDNeedsAnIntentOnlyWithoutItsIndex`.
