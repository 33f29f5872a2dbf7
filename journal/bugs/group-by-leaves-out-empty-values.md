# GROUP BY left out the empty values of a column that is not nullable

**Found by** a tester of loads, in release 0.5.0.

**How it showed.** `SELECT x, COUNT(*) FROM t GROUP BY 1` had no row for NULL at any cost, so its rows added up to less than the table's.

**Cause.** The planner listed a NULL group only for a `nullable` column, and a load accepts up to 1% of empty values in any other.

**Fix.** The scan has that group, and the answer shows it [if its noisy totals stand clear of the noise](../groups-of-empty-values.md).

**Tests.** `TestEmptyValuesOfAColumnThatIsNotNullableHaveTheirGroup` and `TestNoiseAloneShowsNoStrayGroup` in `internal/query`.
