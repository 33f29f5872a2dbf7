# A lookup's long ID was shown rounded if noise chose it

**Found by** a tester of SQL.

**How it showed.** `MAX(id)` of the codes above a threshold showed another ID of 18 digits.

**Cause.** Every noisy column was spared the check of its digits.

**Fix.** One is checked if it reads a value that is itself too long.

**Test.** `TestALongIDThatNoiseChoosesIsNotShownRounded`.
