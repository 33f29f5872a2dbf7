# The console took a group called `level` for Table 1's column

**Found by** a tester of the console.

**How it showed.** With `by` a column named `level`, and `strata`, `incidence_rate` had its later groups' crude rows labelled as the stratum NULL.

**Cause.** The console told groups from other columns by their names, in every statistic.

**Fix.** It leaves out `characteristic` and `level` only where they are the first two columns, as in Table 1.

**Test.** `TestAStudyIsDrawnAndItsConceptsAreFound` has such a group.
