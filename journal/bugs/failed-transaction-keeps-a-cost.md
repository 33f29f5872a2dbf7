# A cost that was set in a failed transaction stayed in force

**Found by** a tester of `ROLLBACK` at PostgreSQL's door.

**How it showed.** After `BEGIN; SET ration.rho = 5`, an error and `COMMIT`, later queries paid 5. So they did after `SET ...; SELECT ...` had failed as one message. And `RELEASE` failed after 32 newer savepoints.

**Cause.** No error touched a transaction, there was no implicit one, and old savepoints were forgotten to bound memory.

**Fix.** Every statement is in a transaction. An error undoes an implicit one, and fails an explicit one that has changed a setting. That one then has the status `E`, and refuses statements with `25P02`. Savepoints count against their user's memory, as prepared statements do, and equal ones in a row are only counted.

**Options that lost.** Undoing the `SET` at the error and going on would run the next query at an older cost, which may be higher. Going on, and undoing it at `COMMIT`, misleads the drivers that go by the status to roll back to their own savepoints. Failing every transaction would break programs that have nothing to undo.

**Cost.** With psycopg's defaults, a `SET` that was never committed is lost at the first error, as in PostgreSQL.

**Test.** `TestAFailedTransactionUndoesItsSettings`.
