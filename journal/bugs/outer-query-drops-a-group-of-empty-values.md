# An outer query dropped a group that only empty values reach

**Found by** a tester of 0.6.0's cohort queries.

**How it showed.** `GROUP BY COALESCE(payer, 'unknown')` had 40 rows under `unknown`. With an outer `RANK`, and a `WHERE` on `payer` and another column, the group was gone.

**Cause.** The search for groups that the conditions rule out let a column be NULL only if it was `nullable`. A load accepts a few empty values in any column.

**Fix.** The groups that this search rules out are searched again, with NULL allowed in every stored column but a span's start. A difference ends the reuse of 0.6.0's answer.
Counting both searches took a query of ages past the limit on planning, and so did the other order, so only the longer one counts.

**Cost.** A ruled-out group is searched twice. An outer mean now counts such a group even if it is empty, as it does any other that can have rows.

**Test.** `TestAnOuterQueryKeepsAGroupThatOnlyEmptyValuesReach`. The random test against PostgreSQL now also has a patient for each choice with NULLs, and holds sampler 5 to its old counts.

**The fix's own bug.** A tester of this fix grouped by two `CASE`s of one value, whose `ELSE`s met only for NULL. The mean counted that empty group, and read 133 for 200.
A group that needs an empty value is now kept only if one of its keys names it, as `unknown` does. Otherwise the query is refused, with advice: `TestAnOuterMeanCountsNoUnnamedGroupOfEmptyValues`.
That refuses up to 10 of the random test's 300 queries. Counting such a group only when its noisy count is large would answer them, and is left to try.
