# An outer mean counted an empty group that only NULLs of one column reach

**Found by** a tester of the scans. Release 0.6.0 has it too.

**How it showed.** 5,000 visits were grouped by `CASE WHEN age < 50 THEN 1 ELSE 0 END` and `CASE WHEN age >= 50 THEN 1 ELSE 0 END`. The mean of the counts was 1,667 in 3 groups, for 2,500 in 2. `age` was not `nullable`, and had no empty value.

**Cause.** Only NULL reaches both `ELSE`s. `searchGroups` skips keys that read one column, since the planner has tried that column's codes. But NULL is always among those, so [the rule for unnamed groups](outer-query-drops-a-group-of-empty-values.md) never saw this one.

**Fix.** A further search tries just the skipped keys, where two or more read one column. Under sampler 6, an unnamed group that it finds counts only if its noisy count shows rows. Older answers to such a query are not reused, and their retries keep their bytes.
The search is separate, and its steps don't count against the limit on planning, so that it changes no other query.

**What it costs.** Such a query with no plain count is now refused, as its like over several columns is. If the search passes 10 million steps, the group counts as before.

**Test.** `TestAnOuterMeanCountsEmptyValuesOfOneColumnOnlyIfTheyHaveRows` in `internal/query` got 1.33 for 2 without the fix.
