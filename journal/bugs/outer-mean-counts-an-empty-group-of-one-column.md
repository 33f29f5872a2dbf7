# An outer mean counted an empty group that only NULLs of one column reach

**Found by** a tester of the scans. Release 0.6.0 has it too.

**How it showed.** 5,000 visits were grouped by `CASE WHEN age < 50 THEN 1 ELSE 0 END` and `CASE WHEN age >= 50 THEN 1 ELSE 0 END`. The mean of the counts was 1,667 in 3 groups, for 2,500 in 2. `age` was not `nullable`, and had no empty value.

**Cause.** Only NULL reaches both `ELSE`s. `searchGroups` skips keys that read one column, since the planner has tried that column's codes. But NULL is always among those, so [the rule for unnamed groups](outer-query-drops-a-group-of-empty-values.md) never saw this one.

**Fix.** Where two or more keys read one column, the planner notes the group that only its NULL fills. Under sampler 6, such a group that is unnamed counts only if its noisy count shows rows. Older answers to such a query are not reused, and their retries keep their bytes.
The first fix used a further search, which gave up after 10 million steps and let the group count: 8,000 groups read 8,001. The planner has already tried every code, so no search is needed.

**What it costs.** Such a query with no plain count is now refused, as its like over several columns is.

**Test.** `TestAnOuterMeanCountsEmptyValuesOfOneColumnOnlyIfTheyHaveRows` in `internal/query` got 1.33 for 2 without the fix.
