# One analyst's long jobs stopped a shard for seconds when they could no longer fit

**Found by** the tester of the core. An analyst filled their queue with 256 MiB of requests, and then spent enough of the day that none could ever run. Others' jobs took up to 7 seconds, and three such analysts caused an election.

**Cause.** A decision logs its job again, and the home proposed every doomed job's in one turn. Jobs that were granted, or that the walk round the queue took up, were bounded only by their number.

**Fix.** All that a home retries by itself shares one bound of 2 MiB under way.

**Test.** `TestLongJobsThatAllStopWaitingAtOnceDoNotFillTheLog`.

**Cost.** Only about eight of the longest requests are retried at a time. Short ones meet the bound on their number first.
