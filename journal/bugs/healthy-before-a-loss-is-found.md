# A node that had yet to find a loss called the cluster healthy

**Found by** `TestAChargeOnLostRowsIsAbandonedAndHoldsNothingUp`, which was then made to repeat `ration abandon`.

**Cause.** A charged job was either stranded or sound. One whose rows the node was still searching for counted as sound, so the status said nothing of it, and `abandon` could end other jobs without it.

**Fix.** A job whose rows are neither in reach nor known to be lost is a problem in the status, and makes `abandon` reply 503, which the command retries.

**Cost.** No job can be abandoned while another charged job's rows are only on nodes that are down.

**Tests.** `TestAChargeWhoseDataIsLostCanBeAbandoned`. The first test now runs `abandon` once.
