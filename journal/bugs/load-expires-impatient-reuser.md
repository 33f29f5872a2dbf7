# A job that fitted expired because a load landed as it arrived

**Found by** a trial of the core. Beside a feed of appends, about one job in 700 with a patience of 0 ended as `expired`, with nearly the whole cap free. Nothing was charged.

**Cause.** The home had found an answer to reuse, so it asked for no budget. The load's entry came first and outdated that answer, and the job was then queued, which its patience did not allow.

**Fix.** Such a job is sent round again, as one that was to pay already is. A change of `--reuse` in that moment is treated alike.

The first idea was to compare the job's version of the data with the shard's. A node whose catalog was behind would then have been sent round for ever.

**Test.** `TestAJobWhoseSourceALoadHasJustOutdatedIsSentAgainAndNotQueued`. The trial's script had 6 of 4,718 jobs expire before the fix, and none of 4,880 after it.

**Cost.** One more search for each reused job. See [the timings](../cost-of-fixes.md).
