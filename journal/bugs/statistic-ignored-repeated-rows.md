# A statistic ignored DISTINCT, and joins that repeat a row

**Found by** a tester of the statistics.

**How it showed.** `table_one` of `SELECT DISTINCT age`, which has 61 rows, described 5,000 patients.

**Cause.** A statistic's inputs are bound as `MIN`s, so the planner dropped steps that only add or remove repeats, before the checks saw them.

**Fix.** Every row counts under a statistic, so both queries are refused at no charge.

**Cost.** A join that only filtered must become `EXISTS`. Sampler 6.

**Test.** `TestRefusalsOfStatistics`.
