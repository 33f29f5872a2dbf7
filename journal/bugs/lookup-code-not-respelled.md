# A lookup's 9201.0 did not join the declared 9201

**Found by** a tester of files.

**How it showed.** Visits and a lookup both had `9201.0`, as pandas writes codes with a gap. A left join matched no visit.

**Cause.** Loading takes the visits' `9201.0` for the declared `9201`. A lookup's text is kept as it is written.

**Fix.** A schema is refused if every value of a lookup's column of text ends in `.0`, none is declared so, and one is declared without it. Respelling it would be a guess, since a lookup doesn't say which category it joins.

**Cost.** A lookup that differs from a category only in case still does not join it. That can't be refused from the schema, since a column of labels looks the same.

**Test.** `TestALookupCannotHaveACategorysCodesAsFloats`.
