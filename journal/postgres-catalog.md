# PostgreSQL's catalog, and what dashboards send

## The problem

The door knew the catalog's queries by their shapes, and refused any other. Superset could not add the database, and JDBC failed seven of eight calls for metadata.
Dashboards were then refused for their times of day, open ends, `CURRENT_DATE` and `SELECT DISTINCT`.

## The catalog

The queries were collected from the log of PostgreSQL 18, under psql, JDBC 42.5 and SQLAlchemy, beside those that the door already knew.

| Option | Outcome |
|---|---|
| More shapes | JDBC builds its text from its arguments, and each version differs. |
| Make the tables lookups, and use the planner | This was the plan, and was dropped on reading. The planner has no arrays, and refuses a correlated aggregate or a subquery that could have two rows. `\d NAME`, JDBC's keys and SQLAlchemy's columns each need some of those. They would have gone into the code that bounds a patient's loss. |
| Embed another database | None in pure Go reads PostgreSQL's dialect, and a translator would be as long as an evaluator. Not tried. |
| **Ration's parser and expressions, under plain loops** | Chosen. |

The parser has a switch for the further forms. Package `expr` types and computes every ordinary expression, and calls back for a subquery or one of the catalog's functions. Joins are nested loops, which take next a table that an equality can index.
So joins, groups and sorts are written a second time, in about 800 lines. Those of the planner know their bounds in advance, which these need not.

`BenchmarkColumns` lists every column with JDBC's joins. It took 3 ms for 10 tables of 20 columns, and 333 ms for 2,000, in one run on a busy machine.

The tests run the same three clients against Ration and PostgreSQL, and demand the same output. They missed that SQLAlchemy 2.1 builds a pattern with `||` before its `ESCAPE`. Replaying the old list of shapes found that.

Superset 4.1.2 came from conda-forge, with `flask-limiter<3.13`, `marshmallow<4` and `wtforms<3`. On three nodes with a vault and a cap of ε = 10, it added the database, listed tables, filled a filter and drew a weekly chart in Chromium.
It was refused for a chart with no time range, for "Current month", which ends on days that are not loaded, and for a series limit, which joins rows to a noisy ranking.

## Time

| Question | Chosen | What lost |
|---|---|---|
| Where does `CURRENT_DATE` live? | Among a request's definitions | A field of its own would repeat all that views have for retries, waits and receipts. Writing the date into the text would make a retry another request. |
| What is an open end? | The last day that all the query's tables have | Today is seldom loaded, so it would nearly always be refused. |
| Both ends open? | Still refused | A tool's default chart would pay on all of history. |
| A written end that is not loaded? | Still refused, unless the query reads the clock | A program that asks for a month would silently get a part of it. |

## Views in a transaction

Refusing `CREATE VIEW` after `BEGIN` would shut out psycopg, which always sends that. Saving at once and restoring on `ROLLBACK` would keep the view if the node died.
So a change is a draft, and `COMMIT` replays the statements. They are [one entry of the catalog](a-connections-meaning.md).

## Arguments

**The catalog shows nothing hidden, and costs nothing.** A query of it reads only `pgcatalog.Facts`. The session makes those from the user's visible schema and their own views, under a confirmed view of Ration's catalog.
The package imports no store and no ledger. OIDs are hashes of names and column numbers count visible columns, so neither shows a gap. Sizes are NULL, and no other user is listed.

**A moment is respelled only where all moments of its day give one result.** Every timestamp that comes from a row is a midnight. So `day >= D 09:13` is `day > D`, and `day <= D 09:13` is `day <= D`.
Whole days and months keep a moment inside a day. Anything else that reads one is refused. `now()` counts as such a moment, so a question depends on its date alone.

**`CURRENT_DATE` is a definition, as a view is.** The parser asks for it where it asks for views, and it enters the statement's digest. So the stored request and the receipt have it, a waiting job keeps it, and another date is another question.

**An open end is public.** Which days are loaded is in the catalog, and follows from no row. The stored job has the whole range, and pays on exactly those days.

**A retry pays once.** Under a client's ID, a later try may resolve to another date or end. It then conflicts with its own ID, and is compared with the stored job under that job's date and ends.
With several shards it may also have another home, so such a job first hears from every other shard of its range, or from all if it gives none. A connection's ID follows from the resolved request, so there a new day or a new load makes a new job, as a reload always did.

**A draft of a view is its session's alone.** It travels with that session's copy of its user, under a version that nothing else has, so no kept plan crosses sessions. A job carries its definitions, so a rollback changes no job.

**Declared values are public.** `SELECT DISTINCT sex` reads the schema that the user may see, and no row. It passes the same check of access as a job.
