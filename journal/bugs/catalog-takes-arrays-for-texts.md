# The catalog's engine took arrays for texts

**Found by** a tester of 0.6.0's SQL.

**How it showed.** `ARRAY[10] > ARRAY[9]` was false, and `format('%1$s', 'a')` left its placeholder in.

**Cause.** Each type that package `expr` lacks was held as text, and then computed with as one. `format` passed over what it did not know.

**Fix.** Such a value reaches `expr` only through `opaque.go`. Arrays get one spelling, and compare and sort by their elements. Any other use is refused once it meets a value,
since tools' queries do much with columns that are always NULL. `format` takes positions, and refuses widths and missing arguments.

**Test.** `TestAValueIsPostgreSQLsOrRefused`.
