# After an upgrade, `Emergency` no longer matched `emergency`

**Found by** a trial of the clients, before 0.3.0 was released. A nightly file that 0.2.0 had loaded right was refused, and the advised
flag stored its values as NULL.

**Cause.** Matching in any case had become the setting `ignore_case`, which no stored schema has or can be given.

**Fix.** A dataset of an earlier release keeps matching in any case, as it keeps its rules for IDs.

**Test.** `TestAnOldDatasetsCategoriesStillMatchInAnyCase`. **Cost.** There, an undeclared code that differs from a declared one only in
case is still taken for it, and reported.
