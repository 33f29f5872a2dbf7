# A list called a job answered that a restore then forgot

**Found by** a tester of this release's fixes. In an outage of the vault, a reused job got 503 and was listed as `answered`.

**Cause.** The brief reply that lists use skipped the wait for the vault.

**Fix.** It waits like any other, so the job is listed as `unavailable` until the vault has it.

**Test.** `TestWithNoAllowanceAFreeAnswerWaitsForTheVault`.
