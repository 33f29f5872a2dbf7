# A join to a filtered window counted each patient once

**Found by** a tester who compared answers with PostgreSQL's.

**How it showed.** A join to the days that follow another day, written as `visit_date = previous + 1`, gave 1,000 for 4,000.

**Cause.** `matchesOnce` carried a filter's conditions down through a window, and took that equation to fix a group's key. But `previous` differs from row to row. So the join became a test of existence.

**Fix.** A condition fixes a key only if its other side is the same for all rows of the input. A column that a step adds is not, so conditions that read one stay above that step. This is a mend of sampler 4: see [the others](wrong-answers-of-sampler-3.md).

**Cost.** Such a join is run as a join, and its bound on one patient's rows is the true one.

**Test.** `TestAJoinWhoseRowsCanMatchTwiceIsNoTestOfExistence`.
