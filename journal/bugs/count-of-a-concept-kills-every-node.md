# One count of a concept ended each catalog leader in turn

**Found by** a tester of waiting jobs and shared tables.

**How it showed.** A day after `COUNT(*) ... WHERE condition_concept_id = 201826`, the leader allocated 8 GiB while it chose shared tables. Each new leader did the same, for seven days.

**Cause.** `wholeAxis` made a class for each of a concept's 2³¹ codes. Only the parser of declared tables checked the size first, and the chooser did not.

**Fix.** `wholeAxis` checks the size itself, and the parser's check is gone. `bandedAxis` uses the starts that it was given.

**Test.** `TestAConditionOnBillionsOfCodesAllocatesLittle`.
