# A new code cancelled a waiting cohort that ruled it out

**Found by** the test of all features together.

**How it showed.** A cohort with `kind = 'routine'` was cancelled once `kind` had gained a value and its days were loaded again.

**Cause.** Only a plain scan was searched for a condition that rules the new codes out.

**Fix.** Each Read of the program must drop those rows or not use the column, both in the plan that runs and in one that knows the new codes.

**Test.** `TestAWaitingCohortIsSafeFromANewValueIfEachOfItsReadsRulesThatOut`. `TestACohortThatMissesNoRowsHasTheAnswerOfTheLaterSchema` runs both plans of random queries on rows with the new codes.

**A tester of this fix** found a wrong answer. A patient's row with a new code is left out of every Read of that table, also one that ignores the column. So each Read of patients must drop it.
