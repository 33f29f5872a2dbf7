# A waiting job left out rows whose column had become nullable

**Found by** a tester of this release's fixes. A count by region waited while the column became nullable and its days were loaded again. It paid, and counted half of the rows.

**Cause.** The check for later values compared the numbers of declared codes, which NULL is not among.

**Fix.** It compares the numbers of groups. Such a job is cancelled uncharged, unless its filter rules NULL out.

**Test.** `TestNULLIsANewValueOfAColumnThatBecomesNullable`.
