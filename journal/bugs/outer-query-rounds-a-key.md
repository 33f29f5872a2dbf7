# An outer query rounded what it made of a key

**Found by** a developer, who tried expressions that a plain `SELECT` refuses for their digits in an outer query instead. The gap was known, but no wrong answer had been seen.

**How it showed.** `SUM(n) FILTER (WHERE age / 1000003.0 / 1000033 / 1000037 / 1000039 + 1 > 1)`, over counts by age, left out every group. `FLOOR(SQRT(age::numeric) * SQRT(age::numeric)) = age` held for 44 of 60 ages.

**Cause.** A fraction that outgrows 64 bits goes on in floats. Everywhere else that is checked against every digit, but an outer query runs after the charge, when nothing may fail.

**Fix.** Keys are public, so the check needs no answer. If any part of an outer query that has no noise may round, planning runs that query on each listed group's keys, with NULL for its totals (`CheckRounding`).
A filter or a `LIMIT` that goes by noise keeps all rows there. A query of lookups alone gets the same check. Release 0.6.0's answer to a query that is now refused is not reused.

**Cost.** Such a query is run once more while it is planned. No other query is.

**Left.** Rows that meet only in a join on noisy values are not tried, and nor is the adding up inside an outer `SUM` of keys.

**Test.** `TestAnOuterQueryIsRefusedIfRoundingCouldChangeWhatItMakesOfAKey`.
