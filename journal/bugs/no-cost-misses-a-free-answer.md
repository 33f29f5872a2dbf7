# With no cost set, a cheap answer was not found again

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** A query failed for having no cost, just after its answer was paid for.

**Cause.** It asked for the accuracy of the least power of ten that it could cost, and the answer had cost less.

**Fix.** If that finds nothing, it asks at the very least cost.

**Cost.** Such a query is planned up to 40 more times.

**Test.** `TestWithNoCostTheCheapestAnswerIsFoundAgain`.
