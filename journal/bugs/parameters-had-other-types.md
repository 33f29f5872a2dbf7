# Parameters did not have PostgreSQL's types

**Found by** testers of PostgreSQL's drivers.

**How it showed.** An exponent of 0.5 was cut to 0, and a timestamp lost its time. A parameter in two places had two types, so 0.3 came out as 0.
JDBC's fifth run paid again. `date_trunc($1, day)` was refused if the driver described it first.

**Cause.** A type was the first sample that the planner accepted, and was sought only for a Describe. That planned with NULL for each value.

**Fix.** One pass gives each parameter PostgreSQL's type, described or not. A statement is described with values that suit their places.
See [the decision](../postgres-meaning.md).

**Test.** `TestAParameterHasPostgreSQLsTypeAndPaysOnceWhetherDescribedOrNot`.
