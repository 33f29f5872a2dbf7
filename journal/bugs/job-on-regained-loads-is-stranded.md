# A paid job was stranded though its loads were regained

**Found by** a reader of the tests of rollbacks, and then shown on nine nodes. A job was charged while no node could store answers, and the catalog was rolled back. The loads were [regained](../regaining-loads.md), but the status said that the job could never be answered.

**Cause.** A charge pins the version of a load, and a regained load has a new one.

**Fix.** After a rollback, a pin also finds its load by its history. That is the hash of all loads so far, of which the rows are a function, so the seed meets the very rows that were paid for. If later loads have replaced those rows and their files are gone, the job is stranded as before.

**Test.** `TestAPinFindsItsLoadOnceThatIsRegained`. The run on nine nodes then gave the right count. It takes 40 s, and was not kept.
