# What a statement means at PostgreSQL's door

## Problem

A job is a text, with no session and no parameters. So the door writes values into the text, and the job's ID follows from
that. Testers found three ways in which the text lost meaning.

- A parameter's type was the first sample that the planner accepted. The planner has no timestamps, and takes an integer
  nearly anywhere. Drivers then cut their values to the wrong type.
- Types were found only for a Describe. Without one, each place gave the value its own type, and the text made another job.
- `search_path` and `timezone` were accepted, and reached no job.

## Options for types

| Option | Why not |
|---|---|
| More samples, in a better order | Acceptance does not show a type. Both 1 and 0.5 are accepted in `SUM(cost) / $1`, and the first place must win. |
| Record what the planner coerces a literal to | It has one type for dates and both timestamps, binds clauses in another order, and binds some twice. |
| A pass of its own over the parsed query, with PostgreSQL's rules | Chosen: `pgwire/typing`. |

The pass refuses nothing and reads only the columns that the user may see. It runs once for a statement, at its first Describe
or Bind, in place of up to 576 plans. Each value is then written with a cast to its one type, so it means the same in every
place. Where PostgreSQL finds no type and the planner has a meaning, as in `day + $1`, the pass gives the planner's.

64 statements were prepared and run on both PostgreSQL 18 and Ration. All got the same types. The answers differed only by noise,
by an empty group, and by two free refusals of a `WHERE` that no row can pass.

## Settings

The session's settings are written into the text too, so nothing between nodes changes.

- A table that the path finds in a dataset gets that dataset's name, unless the query's names alone find the same dataset. If they
  stop doing so while the query runs, it is refused. Before it passes over a schema, a node confirms its catalog.
- The same pass types each literal that has a zone. A date or a timestamp ignores the zone, and a `timestamptz` is moved to the
  session's. The planner then refuses any time but midnight. A difference of two `timestamptz` is refused in a zone that may
  have summer time. PostgreSQL counts its days as 24 hours each, so March in Berlin has 30, and the planner would say 31.
- Refusing every zone but UTC would have refused JDBC, which sets its machine's zone on every connection.

## Cost

- The door parses each query once more.
- A query with a parameter whose type has changed, described or not, now has another text. So has one with a time with a zone.
  It pays once more after the upgrade. To find the old text, the door would have to keep the search by samples, and could not
  tell which of its answers were right.
- A path that lists neither `public` nor a table's dataset no longer finds that table.
- Under a path, a flat query pays once more when a second dataset gets a table of the same name.
