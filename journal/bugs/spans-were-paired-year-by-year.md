# One corrected span excused a lacking one, and another found no successor

**Found by** a tester of loads. No release had this guard.

**How it showed.** A file gave 100 medical spans an end, and lacked the same members' dental spans of a later year. It removed those with no flag. And a span whose start was corrected into the next year stopped its feed.

**Cause.** Spans without a key were paired in each year alone. A successor was carried forward without being used up, and never back.

**Fix.** A trial lists each patient's spans that go, and at its end finds the largest pairing with the new ones that overlap them. A new span succeeds only one, and none in whose year it is dropped. Which rows are stored has not changed.

**Cost.** A trial with such spans reads its parcels once more. A file that joins two stored spans into one needs `--allow-fewer`, also if they were in different years.

**Test.** `TestASpanSucceedsOnlyOneAndInAnyOfItsYears`.
