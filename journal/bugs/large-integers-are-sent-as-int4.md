# Integers over 2,147,483,647 were declared as int4

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** R showed -1294967297 for 2999999999. With asyncpg and pgx the query paid, and then failed.

**Cause.** Ration's integers have 64 bits, and the door called them all `int4`.

**Fix.** A result's column, or one in the catalog, is `int8` if the declared bounds let it pass 32 bits. The query's meaning does not change.

**Cost.** The bound is an upper one, so some expressions that always fit are `int8` too.

**Test.** `TestAnIntegerThatMayPass32BitsIsDescribedAsABigint`.
