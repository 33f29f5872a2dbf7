# `missing` took rows out of every group

**Found by** a tester of loads. Release 0.4.0 has it.

**How it showed.** Half of a column was -9, and the stopped load advised `missing`. The file then loaded, and `GROUP BY` counted half of its rows.

**Cause.** A schema could make values NULL in a column that has no group for NULL. The stop for empty values does not count those.

**Fix.** `nullable` is the default of a column with `missing`, or with `null` in `map` or `other`. A stop would have refused files that the schema describes.

A tester of the fix found that an update which took `missing` away was then refused. The column now stays nullable.

**Cost.** Such a column has one more group, and like any nullable one it may be wholly empty on a new day. A stored dataset gets it at its next update, since stored schemas keep their meaning.

**Test.** `TestAColumnThatDeclaresNullsHasAGroupForThem`.
