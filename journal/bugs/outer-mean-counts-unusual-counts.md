# An outer mean counted a count of 0, and one of a repeated key

**Found by** a tester of the queries' fixes. Release 0.6.0 has it too.

**How it showed.** Over patients by `COUNT(DISTINCT kind)`, the mean was 66.7 for 100. So it was by `COUNT(*)` of each `key`, and by `BOOL_OR(true)`. No note said so.

**Cause.** [The search](../ruled-out-groups.md) knew nothing that ties a count to empty values or to a key. And it skipped a key that reads no column.

**Fix.** Empty values and repeated keys can exist, so those groups can't be ruled out. The search for repeated keys now finds both kinds, and they count only if their rows stand clear of the noise. A constant is searched like any key.
Stating the count of 0 in the search for declared NULLs would not do: a value that only empty values give is there taken for a label, as `'unknown'` is.

**Cost.** Such a query is searched once more. It is refused if its groups have no count of rows or patients.

**Left.** A sum over a repeated key, and a key's count after a join. Nor is a count of 0 followed through an outer join, a window or another aggregate, since reading those opens a gap that could refuse ordinary queries. `TestKnownAnswersThatDifferFromPostgreSQLs` shows the sum and the aggregate.

**Test.** `TestAnOuterQueryCountsAnUnusualCountOnlyIfItHasRows` in `internal/query`.
