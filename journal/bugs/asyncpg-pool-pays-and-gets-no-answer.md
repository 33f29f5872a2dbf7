# asyncpg's pool paid, and raised an error

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** Every `pool.fetch` paid, and then failed as it gave its connection back.

**Cause.** The door did not know `pg_advisory_unlock_all()`, `CLOSE ALL` or `UNLISTEN`.

**Fix.** It knows them.

**Test.** `TestAPoolTakesAConnectionBack`.
