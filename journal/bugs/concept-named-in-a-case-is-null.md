# A concept that a `CASE` named was grouped as NULL

**Found by** a tester of 0.6.0's SQL.

**How it showed.** `GROUP BY CASE WHEN race_concept_id IN (501, 502) THEN race_concept_id ELSE 0 END` put both under NULL, since the vocabulary lacked them.

**Cause.** A branch's IDs were worked out from `WHERE` and the joins, and not from its own conditions.

**Fix.** A branch that has too many IDs to list is narrowed by its `WHEN`, and by the failure of the earlier ones. The groups still follow from the query alone.

**Test.** `TestADomainGivesTheGroupsOfAQueryThatNamesNone`.
