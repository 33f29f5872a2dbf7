# A job waited for minutes after its data was back

**Found by** a trial of the core. With a million jobs of other analysts waiting, a job that had met a few seconds' outage of its data waited 491 seconds in a healthy cluster.

**Cause.** A job that is noted to be without data is left out of every pass, and only the walk round the whole queue took that note back.

**Fix.** The note names one day that is out of reach, and each pass asks whether that one is back.

**Tests.** `TestAJobWhoseDataIsBackDoesNotWaitForTheWalkRoundTheQueue` and `TestASurveyLooksUpOneDayOfEachJobWithoutData`.

**Cost.** During such an outage, one search by halves for each job, and one day's lookup for it in each pass.

**Tried first.** Asking about each job's whole range in each pass. The retester queued three-year jobs with different ranges, and each page of them held the leader's loop for 100 ms.
