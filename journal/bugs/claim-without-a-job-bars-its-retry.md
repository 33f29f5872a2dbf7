# A claim without a job barred its own retry

**Found by** the author of [the rule that a claim names a home](../one-meaning.md), in a test of the leader.

**How it showed.** A job claimed its ID at the index, and its leader died before logging it. An update of a lookup then gave the request another home. Every retry got 409 `id_reused`, though the ID had no job.

**Cause.** Nothing could end a claim.

**Fix.** A new job that meets a claim of the same request from another home tries once more, as a *moved* job. Its claim then carries its `Meanings`, and overrules that request's claims with a lower number. An ordinary claim has 0.
No claim overrules a stored job. The moved job goes ahead only once every shard has logged its claim.

**Why it pays once.** Let the request be logged at Q as a moved job, and at another home P. P logged Q's claim, which it would have refused if it had had the job. So its job came later, and passed that claim, which takes a higher number.
Then that job is a moved one too, and the same argument gives Q's the higher number. That is a contradiction. Two jobs of which neither is moved are as before.

**Cost.** Such a retry needs every shard. Other jobs look their ID's claims up at their home once more. A job has `Meanings` only once every node is upgraded, so no earlier replica sees the new fields.

**Tests.** `TestAMovedRetryTakesOverAClaimThatHasNoJob`, `TestAMovedRetryTakesOverNothingWhileAShardIsSilent` and `TestTwoMeaningsOfARequestThatRacePayOnce`.
