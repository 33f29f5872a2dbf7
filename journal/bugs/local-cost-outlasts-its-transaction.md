# A local cost outlasted its transaction

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** After `COMMIT AND CHAIN`, a query paid 5 in a session whose cost was 0.001.

**Cause.** A chained end of a transaction did nothing.

**Fix.** It ends the local settings.

**Test.** `TestALocalCostEndsWithAChainedTransaction`.
