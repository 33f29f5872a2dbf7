# A new job was charged after its token had expired

**Found by** a trial of the core. A `PUT` sent its headers while its token lasted and its body six seconds after. It got 401, and 0.9 of a cap was spent.

**Cause.** The [earlier fix](expired-token-spends.md) asked about expiry only for a job that had waited in the ledger. A job can also wait at its node, for up to ten minutes.

**Fix.** The home asks it of every job, and stores one that arrives too late as cancelled. I did not use the reply for a revoked token, which would name the wrong cause.

**Test.** `TestAJobThatArrivesAfterItsTokenHasExpiredSpendsNothing`. It costs one comparison a job.
