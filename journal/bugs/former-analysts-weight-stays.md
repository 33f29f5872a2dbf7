# A former analyst's weight could not be removed

**Found by** a tester of free answers, as a lead.

**How it showed.** The policy listed the weight and limit of a user who had lost the role. Removing them gave `unknown_analyst`, so they returned with the role.

**Cause.** A removal was checked as a new value is.

**Fix.** Any user's can be removed. Until a steward does so they stay, so that losing the role for a while lifts no limit.

**Test.** `TestAFormerAnalystsWeightAndLimitCanBeRemoved`.
