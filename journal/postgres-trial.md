# Trying the PostgreSQL door as analysts would

Somebody who had not written [the door](postgres-door.md) ran it on local clusters of three processes, with 14,000 visits whose exact counts were known.

## What held

| Trial | Result |
|---|---|
| 84 conditions with parameters, each through psycopg 3 in text and in binary, psycopg 2 and pg8000. They had quotes, backslashes, comment marks, a NUL, negative numbers, dates and arrays. | Each gave the exact count or a refusal. |
| Seven queries of all result types, with NULLs and intervals | Equal to HTTP's. Binary equalled text, but a `bigint` beyond 64 bits is refused in binary. |
| 18 connections on three nodes send one query, with reuse at `anyone`, `own` and `off`, before and after a load | One charge and one answer for each version |
| Nine clients resend while each node in turn is killed, with reuse off | 15,809 queries at 0.001 spent 15.809. |
| A query waits through a load, and is sent again through another node | One charge |
| No cost set, a limit of 0, other roles, another's name, and wrong, revoked and expired tokens | No new answer and no charge |
| A node whose two peers are paused | `58000` within 4 seconds, as HTTP gives `no_majority` |
| `sslmode=verify-full` on a cluster from `ration init`, on loopback, with `postgres_listen` added | Connects |
| Two folders of 0.3.0, six ports apart, are upgraded, and one gets a node | All seven addresses answer. |
| Ten floods of 5 seconds by one user: idle connections, prepared statements, portals, unread results, long arrays, and huge or corrupted messages | Another user had no error. Their median to connect and query was 7 to 10 ms, against 7 ms, and the worst 58 ms. The node peaked at 659 MiB. |

## What was wrong, and is mended

- Printing with `LIMIT` and then collecting paid twice. The first mend then paid again for a query with `LIMIT` that had been bought over HTTP.
- A cancel was lost unless a job was waiting. Ctrl-C early in a script of 400 queries let all 400 pay.
- `= ANY(%s::int[])` was refused.
- psqlODBC could not connect, for want of `pg_type`. By its source, neither could RPostgres, which could not be installed.
- SQLAlchemy 2.1 could not reflect, and 2.0.51 could not list schemas, though 2.0.54 could. `\d+` and `\dv` were refused.

The last two have one cause: the catalog knows a query by its shape, and even a patch release can change that. Other clients and versions will meet the same refusal.

## What remains

- Nine of twelve dbplyr pipelines run, over both RPostgreSQL and ODBC. The other three compute a column, which dbplyr writes as a subquery.
- Connections that wait for the same query share [a cancel](../README.md#known-issues). If only the job's first connection could cancel it, Ctrl-C after a reconnection would leave it to be charged.
- With intervals off, the top rows by a noisy value get a general warning. HTTP says which of them may be empty.
- Repeats of paid queries, sent in a row, take 20 ms each, and new queries 5 ms. A repeat confirms the catalog first.
- If another cluster holds a node's PostgreSQL port, `ration up` still starts, and lists that address.
- `sslnegotiation=direct`, `client_encoding=LATIN1` and `DateStyle=ISO,DMY` fail to connect.
