# `search_path` and the time zone were ignored

**Found by** a tester of PostgreSQL's drivers.

**How it showed.** With `search_path = north`, another dataset answered and paid. In New York, a midnight of UTC counted one day too many.

**Cause.** The door took both for settings that no answer depends on.

**Fix.** Both are written into the job's text. See [the decision](../postgres-meaning.md).

**Test.** `TestTheSearchPathChoosesTheDataset` and `TestAnInstantIsReadInTheSessionsZone`.
