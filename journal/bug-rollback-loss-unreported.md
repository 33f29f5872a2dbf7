# A rollback can lose a charge with no report

**Found by** [the simulation](simulation.md) and the work on [proving a rollback](proven-rollback.md).

**How it shows.** Both holders of a charge die straight after its reply, and one is rolled back. The other returns while the rolled-back one is down. In the end
the cluster is healthy, the job is unknown, and the balance lacks its charge.

**Cause.** The returning node had not saved that its last entry was committed, and nobody tells it of the rollback before it drops that entry.
By reading, the same loss follows if the group's log has been trimmed past the fork. No script shows that.

**Open.** An earlier fix covers the case in which the rolled-back node is up. None was tried for the rest, which needs a replicated confession and a running hash of the log.

**Test.** `test/known/cases/rollback-loss-unreported.py`, which is expected to fail.
