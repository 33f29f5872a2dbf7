# An honest partial export is rejected as rolled back

**Found by** a trial of the clients. Two nodes of five were cut off from the catalog's majority, which then added a user. Both verifiers rejected a partial export from those two as `rolled_back`,
when given the analysts' answers or an export from the other side. Nothing was lost, and an export after the partition passed.

**Cause.** An export can mark a shard absent, but cannot say that its catalog may be behind. The verifiers hold the answers and the earlier export to that catalog.

**Still open,** and no fix was built. Refusing such an export would leave a cluster that has lost its catalog and one shard with no export at all, for good. Saying so in the
export is a change to its format, and an excuse in both verifiers that a real rollback could use.

**Test.** `test/known/cases/partial-export-reports-false-rollback.py`.
