# A subquery that was tied to a full join's patient was refused

**Found by** the random comparison with PostgreSQL, in about one cohort query of 7,000.

**How it showed.** The query was refused as pairing one patient's rows with another's.

**Cause.** After `FULL JOIN ... USING`, the patient is either of two columns, which link a subquery only once that join has been checked. Inputs were checked level by level, so a subquery could come before a join that lay under a filter.

**Fix.** Sampler 4 checks the inputs from left to right. The test itself is unchanged, and no price rests on it.

**Cost.** None.

**Test.** `TestASubqueryMayBeTiedToThePatientOfAFullJoin`.
