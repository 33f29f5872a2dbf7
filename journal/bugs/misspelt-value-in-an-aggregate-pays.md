# An aggregate of a misspelt value paid for noise

**Found by** a review of the known limits.

**How it showed.** `COUNT(*) FILTER (WHERE sex = 'female')` was charged, with a note, where the same slip in `WHERE` was refused.

**Cause.** Release 0.3.0 had chosen to answer it.

**Fix.** A query is refused as `no_rows` if one of its aggregates reads a category for which it names an undeclared value, and no row can add to that aggregate. One is enough, since a rate with an empty dividend is only noise too. Charged jobs are finished as before.

**Tried and undone.** A cohort was also refused if an aggregate within a patient needed such a value. A tester found that this refused sound cohorts, such as `HAVING NOT BOOL_OR(dx = 'E10')` on a schema with no E10. So the planner now follows the empty test up through the program (`bounding/empty.go`), and refuses only if an aggregate across patients is left with no row. That analysis runs apart from the one that prices, so no plan changes (`TestAMisspeltValueWithinAPatientIsRefusedIfItEmptiesAnAggregate`). `TestACohortThatIsRefusedForAMisspeltValueHasNoRowsInPostgreSQL` checks such refusals of random queries.

The same tester found that a PostgreSQL client could no longer fetch such an answer of 0.4.0 by sending its query again. This refusal now leaves a paid job in its series (`TestASeriesKeepsAPaidAnswerWhoseQueryIsNowRefusedAsNoise`). After an update of the schema, or with a final `LIMIT`, it takes `ration jobs get`.

**Cost.** A program that asks one column for each of its own codes must leave out those that the schema lacks.

**Test.** `TestAQueryThatNoRowCanAddToIsRefused`. For such a refusal, `TestARefusedQueryWouldHaveCountedNothing` checks the aggregate that it names.
