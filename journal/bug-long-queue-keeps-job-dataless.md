# A job waited for minutes after its data was back

**Found by** the tester of the core. With a million jobs of other analysts waiting, a job that had met a few seconds' outage of its data waited 491 seconds in a healthy cluster.

**Cause.** A job that is noted to be without data is left out of every pass, and only the walk round the whole queue took that note back.

**Fix.** Each pass asks anew for the jobs that have the note, once for each range of days in a page of them.

**Test.** `TestAJobWhoseDataIsBackDoesNotWaitForTheWalkRoundTheQueue`.

**Cost.** During such an outage a pass makes those lookups on the leader's loop.
