# An expired token's waiting jobs still spent

**Found by** reading the documents, which stated it as a limit.

**Cause.** The shards knew of revocations, and nothing of expiry.

**Fix.** A job carries its token's expiry. From then on, by the leader's clock, its home cancels it and never charges it. Cutting its patience alone was not enough, since time without a leader does not count against that. A newer token does not keep the job alive. [Jobs that 0.2.0 queued](upgraded-waiting-job-outlives-token.md) needed a fix of their own.

**Test.** `TestAWaitingJobEndsWhenItsTokenExpires`.
