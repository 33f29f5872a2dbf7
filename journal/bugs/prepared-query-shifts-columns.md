# A prepared query sent other columns than it had described

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** After `SET ration.intervals = on`, JDBC read a count's lower bound as the next column.

**Cause.** Only a Describe of the statement was remembered, and not one of its portal.

**Fix.** A portal that is not described must have the columns that its statement last showed. The error names the routine by which JDBC
and asyncpg know to prepare again, and both now do.

**Test.** `TestAStatementKeepsTheColumnsOfItsDescribedPortal`.
