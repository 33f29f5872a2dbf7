# A job that was cancelled in an outage of the vault paid after a restore

**Found by** a review of the limits, and listed as a known issue.

**Cause.** In an outage, every reply without a seed left unshipped. The vault still had the job as waiting, so a restore brought it back. An expiry was forgotten in the same way.

**Fix.** The job still ends at once, so it cannot be charged by this cluster. But until the vault has that end, any request about it gets 503 with `vault_unavailable`, as a revocation does.
So a job whose end anybody was told of stays ended after any restore.

Ending or parking every waiting job at a restore was not chosen. It would stop jobs that nobody had cancelled.

**Cost.** In an outage, a job whose patience runs out gets 503 and not 410. A leader that was elected in the outage cannot tell which ends the vault has, so it says the same of older cancelled and expired jobs.

**Test.** `TestNobodyIsToldOfAnEndThatARestoreCouldUndo`.
