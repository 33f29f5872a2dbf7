# One analyst's long jobs stopped a shard for seconds when they could no longer fit

**Found by** a trial of the core. An analyst filled their queue with 256 MiB of requests, and then spent enough of the day that none could ever run. Others' jobs took up to 7 seconds, and three such analysts caused an election.

**Cause.** A decision logs its job again, and the home proposed every doomed job's in one turn. Jobs that were granted, or that the walk round the queue took up, were bounded only by their number.

**Fix.** A home retries no more jobs by itself once 2 MiB of them were started in this turn, or are on their way into its log.

**Tests.** `TestLongJobsThatAllStopWaitingAtOnceDoNotFillTheLog` and `TestLongJobsThatAwaitASlowShardKeepNoOtherFromStarting`.

**Cost.** Only about eight of the longest requests are logged at a time. Wide ones that have gathered behind a slow shard's vote can still reach the log together.

**Tried first.** Counting a job from the start of its attempt. The retester slowed one shard, and nine long jobs that awaited its votes kept a job of a healthy shard waiting for over five minutes.
