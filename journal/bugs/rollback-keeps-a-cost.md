# A cost that was rolled back was still paid

**Found by** a reader of the manual of 0.4.0.

**How it showed.** After `BEGIN; SET ration.rho = 5; ROLLBACK`, the next query paid 5. A time zone or a search path stayed too.

**Cause.** Transactions kept no copy of the settings.

**Fix.** `BEGIN` and each savepoint keep one, and `ROLLBACK` puts it back. An unknown savepoint is PostgreSQL's error.

The same lead noted that closing a connection leaves its job waiting. That stays: the door can't tell it from a lost connection, after which the same query must find its place in the queue, or its answer at no further cost.

**Cost.** A program whose pool rolls back an uncommitted `SET` must now commit it, as with PostgreSQL. An error still aborts no transaction.

**Test.** `TestARollbackUndoesACostThatWasSet`.
