# A transaction of views was neither whole nor current

**Found by** a tester of the clients, and the manual's own list of limits.

**How it showed.** A failed batch of JDBC's kept its `DROP VIEW`. A transaction that had saved one view paid for old definitions of the others. A `COMMIT` or an ATLAS import that failed could have saved its first view.

**Cause.** Only simple queries had an implicit transaction. A draft copied all of its owner's views. Each statement was an entry of its own.

**Fix.** Every batch makes a draft, which Sync commits. A draft has only the changed names, over the live catalog. One entry has all the steps.

**Cost.** An entry with steps needs release 7, so during an upgrade a transaction of several changes is refused whole. It may have 1,000 changes and 8 MiB.

**Test.** `TestABatchBeforeSyncIsOneTransaction`, `TestATransactionSeesOthersChangesAndCommitsWhole` and `TestACohortIsImportedFromAtlas`.
