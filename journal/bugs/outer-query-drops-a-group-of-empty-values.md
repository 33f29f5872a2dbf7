# An outer query dropped a group that only empty values reach

**Found by** a tester of 0.6.0's cohort queries.

**How it showed.** `GROUP BY COALESCE(payer, 'unknown')` had 40 rows under `unknown`. With an outer `RANK`, and a `WHERE` on `payer` and another column, the group was gone.

**Cause.** The search for groups that the conditions rule out let a column be NULL only if it was `nullable`. A load accepts a few empty values in any column.

**Fix.** The groups that this search rules out are searched again, with NULL allowed in every stored column but a span's start. A difference ends the reuse of 0.6.0's answer.
Counting both searches took a query of ages past the limit on planning, and so did the other order, so only the longer one counts.

**Cost.** A ruled-out group is searched twice. An outer mean now counts such a group even if it is empty, as it does any other that can have rows.

**Test.** `TestAnOuterQueryKeepsAGroupThatOnlyEmptyValuesReach`. The random test against PostgreSQL now also has a patient for each choice with NULLs, and holds sampler 5 to its old counts.

**The fix's own bug.** A tester of this fix grouped by two `CASE`s of one value, whose `ELSE`s met only for NULL. The mean counted that empty group, and read 133 for 200.
The first remedy refused such a query, unless one of the group's keys named it as `unknown` does. Now an unnamed group is listed if its noisy count passes a margin that noise alone passes in one answer in 2,000.
A group with fewer rows than that is left out, as `HAVING` would leave it, and a note says so. Only a query with no plain count is still refused, since a sum of 0 can't show that a group is empty.
None of the random test's 300 queries is refused for this any more. `TestAnOuterMeanCountsAnUnnamedGroupOfEmptyValuesOnlyIfItHasRows` tries it with and without noise.

That remedy missed [keys that read one stored column](outer-mean-counts-an-empty-group-of-one-column.md).
