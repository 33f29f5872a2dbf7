# dbplyr paid to learn a query's columns

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** `SELECT * FROM (...) q WHERE (0 = 1)` paid the whole cost for no rows.

**Cause.** The door knew this form only for a bare table.

**Fix.** A query of a subquery under a false condition, or one with a limit of 0 in any spelling, is described and makes no job.
Over HTTP, the first is refused free.

**Test.** `TestLearningAQuerysColumnsIsFree`.
