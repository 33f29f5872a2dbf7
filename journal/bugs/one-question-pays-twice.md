# One question paid twice

**Found by** testers of release 0.6.0, with a script for each row.

| How it showed | Cause | Fix |
|---|---|---|
| `-- with newborns` made a repeated question pay, on a table with a column `born`. | The planner was chosen by searching the raw text for some columns' names, and each planner has its own normal form. | From sampler 6 the search skips comments. Such a query is also planned the old way, and looks under that fingerprint too, so what 0.6.0 paid for stays free. |
| With reuse off, a PostgreSQL query paid again after a load of another table. | Its series compared the version of all tables. | It asks whether a later load changed a table that the plan reads, as reuse does. An erasure still ends it. |
| With reuse off, a preview of a sorted view and its whole result each paid. | Only the statement's own tokens were searched for `ORDER`. | For a user with views, the plan decides. |
| A project paid each time for a member whose own limit is 0. | The ledger and the shared tables barred free answers by that limit, which does not apply in a project. | A project's job carries `ignores_limit`, once every node has release 7. |

**Not done.** A series is still named by the request's text, and a plain scan's question by its tokens. Naming both by the bound tree would bind every plain query twice, and would give new IDs to the series that 0.6.0 paid for.

**Cost.** One more plan for a query whose comment has such a name, two more for a query with `ration.error` from a user who has views, and one more for a repeated PostgreSQL query after a load of its days. A series whose loads the catalog has forgotten, after about 1,024 later ones, takes any load of its days for a change.

**Tests.** `TestACommentMakesNoNewQuestion` in `internal/query`. In `test/known/mended`: `query-pays-again-after-another-tables-load.py`, `preview-of-a-sorted-view-pays-twice.py` and `project-pays-again-for-a-member-with-a-limit-of-0.py`.
