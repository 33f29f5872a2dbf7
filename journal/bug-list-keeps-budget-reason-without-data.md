# The list of jobs keeps an old reason for a job without data (open)

Found by the tester of the record. After the whole cap was unlocked, a job whose day was out of reach was still listed as lacking budget.

**Cause.** By the code, the review notes the missing day, which keeps the job out of passes, and leaves its last obstacle as it was.

**Not fixed,** and no fix was tried. The review could note the new obstacle too.

**Test.** `test/known/cases/list-keeps-budget-reason-without-data.py`, which is expected to fail.
