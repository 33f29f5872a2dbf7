# BOOL_OR of a quoted true was false

**Found by** a tester of SQL.

**How it showed.** In a cohort, `BOOL_OR('true')` was false for everybody.

**Cause.** The text was checked as a boolean, but never converted.

**Fix.** It is refused, with the advice to leave the quotes out.

**Test.** `TestAQuotedTruthInAnAggregateIsRefused`.
