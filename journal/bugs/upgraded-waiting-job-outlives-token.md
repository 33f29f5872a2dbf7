# A job that 0.2.0 had queued outlived its token

**Found by** a trial of the upgrade. A job waited under 0.2.0, the cluster was upgraded, the analyst's token expired, and the job was charged when its day unlocked. The documents say that it is cancelled.

**Cause.** [The earlier fix](expired-token-spends.md) rests on an expiry that the job carries, and 0.2.0 stored none, nor which token had sent the job.

**Fix.** For such a job the home's leader takes the expiry of the analyst's last token from its catalog, and logs it with each try. The walk round the queue tries a job whose token has expired, so it ends within seconds.

**Tests.** `TestAJobOfAnEarlierReleaseEndsWithItsAnalystsLastToken` and `TestAUsersTokensEndWithTheLastOfThem`. On a cluster upgraded from 0.2.0 the job now gets 410, and one of a lasting token is answered.

**Limit.** Such a job stands while its analyst has any token that is valid, since nothing stored says which one sent it. Taking the first expiry would cancel the jobs of lasting tokens.
