# An answer that was still being computed could be reused across a rollback

**Found by** a reader of [paid totals](../paid-totals.md#before-a-shard-hears-of-a-rollback). It was shown in the leader's tests, and not on real processes.

**How it showed.** With no vault, a job read a load that the catalog then lost. Before its answer was stored, a job under the new history was given the same draw.

**Cause.** A node checks a draw's history when it reads the stored answer. Nobody reads an unfinished one.

**Fix.** Unless both jobs name the same data, the leader's catalog must have the history of each. Otherwise the attempt logs nothing, and is repeated until the answer is stored and can be checked.

**Still unchecked** is a draw whose charge is proposed, and not yet applied, when the second job's entry is proposed. That takes two nodes with different histories, and one round of the log.

**Cost.** Two look-ups, only when a load came between the two jobs.

**Test.** `TestAnUnfinishedDrawIsNotReusedAcrossARollback` in `internal/ledger/leader`.
