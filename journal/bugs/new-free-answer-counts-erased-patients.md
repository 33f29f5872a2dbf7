# A new job counted erased patients

**Found by** a tester of the default settings.

**How it showed.** All 300 patients of a clinic were erased. A question that was first asked afterwards got 300, free, from a shared table, with a note.

**Cause.** A purchase ended only at a load of its own table, and an erasure is of no table.

**Fix.** No job uses a purchase that read the data before the last erasure. That holds on every day, whoever had rows there, so it tells nothing about the patients. A node that has
missed the erasure has an old version of the data, and its home turns the answer away. The buyer still counts those purchases as bought, or routine erasures would use up the cap.

Widening the intervals by a public bound was the alternative. The values would still count the patients, which is what an erasure is meant to end.

**Cost.** After an erasure, no shared table answers a job that has an earlier day, until that day is loaded again. Those jobs pay, though the days have already spent on shared tables.
A dataset with an erasure every week keeps at most a week of them. The lost yield was not measured.

**Test.** `TestAnErasureEndsSharedTablesAndTellsASourceNothing`, which used to expect the note.
