# `GROUP BY "Age"` grouped by the column, and not by the alias

**Found by** a trial of the clients. `SELECT LEFT(diagnosis, 1) AS "Diagnosis", COUNT(*) ... GROUP BY "Diagnosis" ORDER BY 2 DESC LIMIT 5` gave the top five codes, each labelled as a chapter.

**Cause.** In `GROUP BY` a column hides an alias, and columns are matched in any case. In PostgreSQL a quoted name keeps its case, so `"Diagnosis"` is no column.

**Fix.** A name with a capital is the alias if there is one. Otherwise it is still the column. `GROUP BY "Age" ORDER BY age` is now refused, as the column is then no key. The change goes through [`revise`](../revised-plans.md): an earlier charge keeps its bytes.

**Test.** `TestAQuotedAliasIsNotTakenForAColumnInAnotherCase`.

**Cost.** Such a query pays again after the upgrade, since its old answer was wrong.
