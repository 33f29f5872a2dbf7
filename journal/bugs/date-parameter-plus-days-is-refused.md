# A date parameter plus days was refused

**Found by** a tester of PostgreSQL's door. Release 0.4.0 answered it.

**How it showed.** `day BETWEEN ? - 6 AND ?` failed with JDBC's `setDate`, which declares no type.

**Cause.** Parameters now have PostgreSQL's types, by which `$1 - 6` is an integer. PostgreSQL refuses that query too.

**Fix.** If such a sum is compared with a date or a time, and nothing before it gave the parameter a type, the parameter is a date. That changes only statements that were refused.

**Not changed.** In `SELECT $1 AS lo` and `$1 || ' days'`, the parameter is a text, so asyncpg wants a string. PostgreSQL accepts those statements and says the same, and a parameter can have only one type. The changelog says so.

**Cost.** None.

**Test.** `TestParametersRunWhereverTheirValuesDo`.
