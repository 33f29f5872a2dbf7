# `ration abandon` did nothing, and exited 0

**Found by** a reader of the tests, one of which repeated the command until it worked.

**Cause.** Each node finds lost rows by its own search. One that had yet to finish took the stuck jobs for sound.

**Fix.** If jobs are stuck and the node can abandon none, it replies 503 and says so. The command repeats that by itself.

**Test.** `TestAChargeWhoseDataIsLostCanBeAbandoned`.
