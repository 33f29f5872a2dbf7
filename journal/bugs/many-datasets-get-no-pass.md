# With many datasets and one long queue, the later datasets got no pass

**Found by** a trial of the core. 150 datasets each had a waiting job, and one analyst queued 250,000 on the first. A job that came to fit on the last still waited after five minutes.

**Cause.** Each dataset's pass paged through the shard's whole queue, so all were slow. The 16 places for passes went to datasets in order of ID, and the first wanted one again before the last had had any.

**Fix.** The places go round, and each dataset has a queue of its own for passes to read.

**Tests.** `TestEveryDatasetGetsAPassWhileOthersAlwaysWantOne` and `TestASurveyPassesOverNoOtherDatasetsQueue`.

**Cost.** Eight bytes of memory for each waiting job. Nothing stored changes.
