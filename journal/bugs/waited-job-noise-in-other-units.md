# A job that waited through the upgrade got 100 times its noise

**Found by** a trial of the engine's fixes. A sum that was priced for ± 4,000 read ± 400,000.

**Cause.** [The fix for such jobs](waiting-job-gets-old-wrong-answer.md) added the old noise to today's plan. Narrowing had dropped an arm in cents, so that plan counted in whole units.

**Fix.** Today's plan is used only if each aggregate has the same units and statistics as in the plan that was priced.

**Test.** `TestAJobThatWaitedThroughAnUpgradeIsAnsweredRightly`.

**Cost.** Such a job is always planned twice.
