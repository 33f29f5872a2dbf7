# A lookup's 9201.0 did not join the declared 9201

**Found by** a tester of files.

**How it showed.** Visits and a lookup both had `9201.0`, as pandas writes codes with a gap. A left join matched no visit.

**Cause.** Loading takes the visits' `9201.0` for the declared `9201`. A lookup's text is kept as it is written.

**Fix.** A query is refused if it looks a category up in a public column whose values all end in `.0`, when none is declared so and one is declared without it. No row of such a join can match. Respelling the lookup would be a guess, since it doesn't say which category it joins. [Refusing the schema](lookup-of-versions-is-refused-beside-any-numbered-category.md) was tried first.

**Second fix.** The first checked only a stored column in a join that dissolves. `tree/spelling.go` now checks every join, and follows the other side back to its categories through expressions, subqueries and noisy results. Under `ignore_case` it also refuses a lookup that has a declared code only in another case. Without that setting loading changes no case, so finding no match is PostgreSQL's answer.

**Cost.** Such a join needs `LOWER` on both sides. Planning a join with an `ignore_case` category reads its codes once more, which was not timed. Values that `map` renames are the steward's own recoding, and are not checked.

**Test.** `TestAJoinOfACategoryWithItsCodesAsFloatsIsRefused`, `TestAJoinThatLoadingsChangeOfCaseWouldBreakIsRefused`.
