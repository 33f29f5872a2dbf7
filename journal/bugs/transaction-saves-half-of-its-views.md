# A transaction saved the views that followed an error

**Found by** a tester of the clients, with `psql --single-transaction` and a typing error in the first of two views.

**Cause.** An error aborted a transaction only if it had changed something already, so that a failed query needs no rollback. The second view was then saved alone. An error that said "busy" never aborted one, though a script does not send its statement again.

**Fix.** Any error is remembered. A change of views after one is refused and aborts the transaction, and any error aborts one that has changed a view. Rolling back to an earlier savepoint forgets the error.

**Cost.** A program that saved a view after a failed query, in one transaction, must now roll back first, as with PostgreSQL.

**Tests.** `TestATransactionSavesNoViewAfterAnError` in `test/postgres`, and `test/known/mended/transaction-saves-half-of-its-views.py`. Neither has a busy node.
