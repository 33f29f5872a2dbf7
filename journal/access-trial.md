# A trial of access rules, sign-on and the PostgreSQL door

## What broke

With `sex` hidden, this gave a denied analyst the counts by sex on a running cluster:

    WITH a AS (SELECT * FROM visits) (WITH b(p, d, f, r, s) AS (SELECT * FROM a) SELECT s, COUNT(*) FROM b GROUP BY s)

The check walked the inner `WITH` before the outer one, so it took `a` to have no hidden column. [A comparison of bound trees](access.md#the-check) has replaced the walk.

| Also found | Now |
|---|---|
| A retry of an answered job got 400 or 403 after a column was added, because a name had become ambiguous, or `DISTINCT *` took in a hidden column. | A stored job is checked under its own revision of the schema. |
| A waiting job was cancelled when the provider's token expired, usually within minutes. | Only the end of a local token cancels it. |
| A token that was issued to another client (`azp`) was accepted if it also listed Ration in `aud`. | It is refused. |
| Hiding one column cancels waiting jobs that do not read it. | Open. A job would have to store the parts that it reads, and a withdrawal the parts that it takes. |
| An older token can add a group that the cluster has never seen, after a newer token without it. | Left, and the manual no longer says otherwise. Its bearer could as well withhold the newer token, and recording every token would cost a change of the catalog each time. |

## What held

The cluster had three nodes and three shards, with 256,832 rows of `ration synth health`, on a busy machine.

| Tried | Seen |
|---|---|
| A denied analyst's jobs, quotes, dry runs and lists, over HTTP, the command, psql, SQLAlchemy and Python | No hidden name or answer |
| 20,000 random cohorts, with an unused hidden column in each table | None was denied. Of 2,125 that were planned with that column and without it, all had the same noise or the same refusal. |
| `TestWithdrawalsBindUnderLoad -withdrawals 16`: five nodes, with a leader cut off or killed each time | 12,144 answers and 8,576 denials. No request that was sent after a confirmation was answered. |
| A provider on loopback: changed groups, equal names, a new key, and the provider stopped | As the manual says |
| 24 kills under 6,593 queries of psycopg2, of which 144 were cut short and sent again | 6,593 charges |
| One bookmark through those kills and a restore of the whole cluster | All 7,867 of the analyst's receipts. Some came 8 seconds after the cluster was healthy. Only the restore repeated any. |
| Three runs of 200 paid jobs through each door, alternately | Medians of 7.9, 7.9 and 6.9 ms through PostgreSQL's, and 8.2, 7.5 and 7.2 ms through HTTP |
| pgx, after 3,000 idle or garbled connections and 300 garbled messages | It connected and had a join answered in 48 ms. |
| Twelve new dbplyr pipelines, with joins, a union and windows | Eleven ran, and each paid once for printing and collecting. Their first rows agreed with DuckDB. `pivot_wider` asks which values occur, and is refused. |
| The program from the package, from the image's layer and from a local git URL | Each ran the demo. |

No container runtime, Kubernetes, running systemd, RPostgres or psycopg 3 was tried.
