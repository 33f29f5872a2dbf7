# More sound parameters were refused

**Found by** a tester of PostgreSQL's protocol.

**How it showed.** `FETCH FIRST $1`, `ROWS $1 PRECEDING`, a `float4` and an interval of no days were refused. So were `date_trunc($1::text, ...)` and `to_date($1, ...)` in another format, if they were described.

**Cause.** Only LIMIT and OFFSET were known to count rows, and a sample value ignored casts and formats.

**Fix.** Each has its form. A `float4` is still refused. Widening it was tried and undone: a tester showed wrong counts, since PostgreSQL keeps it narrow in casts, `LEAST` and products.

**Test.** `TestParametersRunWhereverTheirValuesDo`.
