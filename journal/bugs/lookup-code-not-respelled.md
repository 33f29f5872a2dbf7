# A lookup's 9201.0 did not join the declared 9201

**Found by** a tester of files.

**How it showed.** Visits and a lookup both had `9201.0`, as pandas writes codes with a gap. A left join matched no visit.

**Cause.** Loading takes the visits' `9201.0` for the declared `9201`. A lookup's text is kept as it is written.

**Fix.** A query is refused if it looks a category up in a public column whose values all end in `.0`, when none is declared so and one is declared without it. No row of such a join can match. Respelling the lookup would be a guess, since it doesn't say which category it joins. [Refusing the schema](lookup-of-versions-is-refused-beside-any-numbered-category.md) was tried first.

**Cost.** A lookup that differs from a category only in case still does not join it. A `FULL JOIN`, or a join on an expression of the category, is not checked.

**Test.** `TestAJoinOfACategoryWithItsCodesAsFloatsIsRefused`.
