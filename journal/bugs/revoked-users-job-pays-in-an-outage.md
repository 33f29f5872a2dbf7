# A revoked user's waiting jobs were charged in an outage of the vault

**Found by** reading. The manual stated it as a limit.

**How it showed.** A revocation waits for the vault, and meanwhile the nodes refuse the tokens. Jobs that were queued already were still charged, from an allowance or as soon as the vault was back. Nobody could fetch their answers.

**Cause.** A shard heard of a revocation only from the catalog's shipped history.

**Fix.** A waiting job's check asks its node whether the user's tokens are barred, or revoked in a catalog that the shard has yet to log. If so the job stays out of the passes, until the revocation cancels it. A leader whose node can't reach the catalog still knows nothing.
A tester showed that by restarting all of seven nodes as the vault returned. Waiting for the catalog would break promise 5, which needs only the job's own shards.

**A failed attempt at the restart.** [A trial](../trials/bench-jobs-after-a-start.patch) treats every user as barred for a node's first three seconds, or until it has word from the catalog. The tester's script then passed twice, with three rounds each.
But a barred job sits out for up to 30 seconds, so after a restart or a pause later jobs could take anybody's budget. The passes themselves should wait instead, which is untried.

**Tests.** `TestAWaitingJobPaysNothingWhileItsRevocationWaitsForTheVault` in `internal/ledger/leader`.
