# A repeated scan showed its time again, and was charged once

**Found by** a second reader of the rules for slow nodes, and listed as a known issue.

**How it showed.** After a lost reply or a failed worker, a job's rows were scanned again with the same jitter. While answers could not be stored, each retry scanned again.

**Cause.** The first scan used the whole price of time, and nothing counted the others.

**Fix.** [The scans of a charge divide its price](../repeated-scans.md). A node keeps an answer that it could not store.

**Cost.** Delays are up to a fifteenth longer, and 6.4 times as long or more after a fault.

**Tests.** `TestAllComputationsOfAJobShareItsPriceOfTime`, `TestANodeScansOnceForAnAnswerThatItCannotStore`, `TestABucketThatMayHaveBeenReadIsScannedAgainWithALongerDelay`, `TestNoNumberOfAComputationIsGivenTwice` and `TestAllScansOfAChargeLoseNoMoreThanItsPriceOfTime`.
