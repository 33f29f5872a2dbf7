# A lookup's cast failed after the job had paid

**Found by** a tester of answers.

**How it showed.** A count in a `UNION ALL` with `SELECT weight::float::text FROM codes` was charged and then abandoned. That `SELECT` alone got 503.

**Cause.** Such a cast is checked on each value that it meets. An outer query met a lookup's values only when the answer was made.

**Fix.** Planning an outer query tries its casts on every row of each public input, in arms, join keys and the last list alike.

**Cost.** Those expressions are evaluated once more.

**Test.** `TestACastThatALookupsRowFailsIsRefusedBeforeTheCharge`.
