# An empty array changed its condition

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** `flag IS DISTINCT FROM code = ANY ($1)` counted 1,000 for 100.

**Cause.** The test became `IN (NULL) IS NOT NULL`, whose end then applied to the whole comparison.

**Fix.** After `IS DISTINCT FROM` the test gets parentheses. No other operator that can precede it binds as tightly as `IS`.

**Test.** `TestAnEmptyArrayLeavesItsConditionAsItIs`.
