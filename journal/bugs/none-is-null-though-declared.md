# `None` was stored as NULL although `none` was declared

**Found by** a trial of loading. Of 30 each of `None`, `Mild` and `Severe`, the first counted 0.

**Cause.** The words for a missing value were tried before the declared values in another case.

**Fix.** A word that is a declared value in another case is not missing. With `ignore_case` it is that value, and without it the load stops,
as for any undeclared value.

**Test.** `TestADeclaredValueInAnotherCaseIsNotMissing`. **Cost.** A column that declares `Na` and writes `NA` for missing must list it
under `missing`.
