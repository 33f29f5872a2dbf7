# A restore forgot a job that was answered for free

**Found by** a tester of the new default allowance. With no allowance, a job was answered by reuse in an outage of the vault. After a restore it was unknown, and once its days were loaded again, its retry paid for other bytes.

**Cause.** The gate held back seeds and cancellations. The record of a job that was answered by reuse or from shared tables left unshipped.

**Fix.** With no allowance, that record leaves only once the vault has it, and until then the job gets 503. With an allowance it leaves, and may be forgotten like a paid one.

**Cost.** By default, no new job is answered in an outage, even for free. A leader that has taken over in the outage does not know what the vault has, so it also withholds the earlier free answers.

**Test.** `TestWithNoAllowanceAFreeAnswerWaitsForTheVault`.
