# A new job that raced with an update got 409 for good

**Found by** a tester of this release's fixes, with no fault. Nothing was charged.

**Cause.** The home claimed the job's ID at the index, then logged the update, and so turned the job away. Planned again, it had another home or range, and conflicted with its own claim.

**Fix.** The leader checks a job's meaning before it claims the ID. A job that passed came before the update was confirmed, so the log now lets it keep that meaning, unless its days were loaded meanwhile too.

**Test.** `TestAJobThatIsClaimingItsIDKeepsItsMeaningThroughAnUpdate`.
