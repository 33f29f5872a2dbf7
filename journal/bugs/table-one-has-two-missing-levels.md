# Table 1 had two levels called `missing`

**Found by** a tester of the statistics.

**How it showed.** A nullable category that declared the value `missing` got two rows with that level, whose shares are of different patients.

**Cause.** The NULLs' level had a fixed name.

**Fix.** Under sampler 6 it is `missing (NULL)` if the plain name is taken.

**Test.** `TestTableOneTellsNullsFromAValueCalledMissing`.
