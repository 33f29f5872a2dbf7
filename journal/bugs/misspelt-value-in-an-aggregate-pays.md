# An aggregate of a misspelt value paid for noise

**Found by** a review of the known limits.

**How it showed.** `COUNT(*) FILTER (WHERE sex = 'female')` was charged, with a note, where the same slip in `WHERE` was refused.

**Cause.** Release 0.3.0 had chosen to answer it.

**Fix.** A query is refused as `no_rows` if one of its aggregates reads a category for which it names an undeclared value, and no row can add to that aggregate. One is enough, since a rate with an empty dividend is only noise too. A cohort is refused if an aggregate's test needs such a value. Charged jobs are finished as before.

**Cost.** A program that asks one column for each of its own codes must leave out those that the schema lacks.

**Test.** `TestAQueryThatNoRowCanAddToIsRefused`. For such a refusal, `TestARefusedQueryWouldHaveCountedNothing` checks the aggregate that it names.
