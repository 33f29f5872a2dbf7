# A `search_path` made another job of the same query

Script: `search-path-pays-again-for-the-same-table`.

**Found by** a tester of the fixes to PostgreSQL's door and to access.

**How it showed.** One query paid twice, once under the default path and once under one that named its dataset. Reading the code showed that parameters after such a table also lost their types.

**Cause.** The door wrote the dataset into the text even where the name alone found it. It did so before typing, which moved the parameters.

**Fix.** The dataset is written last, and only if the names alone mean something else. See [the decision](../postgres-meaning.md#settings).

**Test.** `TestAQueryOfTheSameTableIsOneJobUnderAnyPath`, `TestParametersKeepTheirTypesWhereThePathChoosesTheDataset`.
