# After a retirement, `--resume` never told the outcome

**Found by** a tester of loads, by reading.

**How it showed.** A commit's reply was lost, and the load's first day was then retired. The resume only advised a later `--from`, which under `--repeats keep` could double the other days' rows.

**Cause.** The command needs a ticket before it settles the earlier try, and retired days get none.

**Fix.** It then settles that try anyway, and says whether it went through. It still fails, since without a ticket it can't check that the ID is this file's.

**Test.** `TestAResumeAfterARetirementTellsTheOutcome`.
