# An update of a namesake column made a question pay again

**Found by** a tester of free answers.

**How it showed.** A steward added a table `labs` with a column `facility`. A cohort of `visits` that named its own `facility` paid again, through both doors.

**Cause.** A fingerprint covered each changed column, of any table, whose name was any part of the SQL.

**Fix.** It covers those that the plan reads, and those whose name and whose table's name are both words of the SQL. A query can reach a table only by its name.
A job also searches under the old fingerprint, so that answers of 0.4.0 stay free. That one covers all that the new one does, so it finds no stale answer.

A second tester found that old nodes missed answers under the new fingerprint, and that a shared table no longer answered a job which had waited since 0.4.0. So jobs are filed under the old one until every node is upgraded,
and a waiting job is offered its answer under both. The second part has no test, and was checked with that tester's script.

**The rest, mended in 0.6.0.** An alias, a comment, or a namesake in another table of the same query still ended reuse. The fear was that `Plan.ReadsColumn` lacks the columns of a cohort's inner queries, which was a
misreading: it walks every relation. So a fingerprint now covers just the columns and lookups that the plan reads, and a job also searches under both older ones.

**Tests.** `TestAnUpdateOfNamesakesLeavesAQuestionFree`, whose last step changes a column that only an inner query reads, and `TestAnUpdateOfAColumnThatIsNamedLikeAnAliasLeavesAQuestionFree`.
