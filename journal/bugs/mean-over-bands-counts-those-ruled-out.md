# A mean over age bands counted those that WHERE rules out

**Found by** a tester of cohorts.

**How it showed.** With an age from two dates, `WHERE age >= 18` and a key of age bands, an outer `AVG` or `COUNT` included the children's bands.

**Cause.** The planner knew what `WHERE` leaves of a column, and of a key, but not of a value between the two.

**Fix.** A cohort finds the smallest part through which a key reads its columns. It tabulates that part's conditions and then the key, and drops the groups that only failing values reach. A plain scan searches for a row that passes both `WHERE` and a group's filter. Either gives up, and keeps the groups, if that takes too long.

**Privacy.** Both read only the query and the schema, so which groups are listed tells nothing of the rows.

**Evidence.** In 3,782 random queries of bands, no group with rows was lost.

**Cost.** Answers of 0.4.0 that had such a group are not reused. Planning can take 500,000 more steps for each key, or about 20 ms by the planner's estimate.

**Other words.** A condition such as `day >= born + 400`, for a key of `day - born`, [takes a search](../ruled-out-groups.md).

**Tests.** `TestAnOuterQueryCountsNoGroupThatWhereRulesOut` and `TestAnOuterQueryCountsNoBandOfAPlainScanThatWhereRulesOut`.
