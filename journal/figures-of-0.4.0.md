# Figures of release 0.4.0

These were not taken again, and most are under a cap so huge that no job waits for budget and delays are brief. [The manual](../docs/performance.md) has today's, and describes the machine and the mixes.
The cluster had 3 nodes on 16 cores and no vault, unless a section says otherwise, and it sent an answer before it was stored. A † marks a run in which the host kept the cores waiting,
and a ‡ a section during which other benchmarks ran on the other 16 cores. [Another page](last-trims.md#the-commits-that-were-measured) lists the commits. The last paragraph on the vault is of an early build of 0.6.0.

## Peak rates

    EXACT=0 CLIENTS=160 WAIT=30s bench/cluster mix:14000:3 mix:14000:4 varied:6000:3
    bench/peer-duckdb threads:1 peak:3 peak:4:varied

| Jobs a second | Release 0.4.0 | With `REAL_CAP=1` | Release 0.3.0 | DuckDB |
|---|---|---|---|---|
| `mix`, just after the load | 5,871; 6,712; 3,768† | 1,513; 1,654; 1,728 | 3,462; 3,646; 2,193† | |
| `mix`, next | 7,346; 7,261; 5,427† | 1,932; 2,064; 1,970 | 3,490; 3,873; 2,740† | 562; 601; 358† |
| `varied` | 1,645; 1,787; 1,256† | 818; 808; 875 | 957†; 1,578; 982† | 150; 190; 83† |

The builds and DuckDB took turns, except that the real cap and 0.3.0's varied queries each had a sitting of their own.
So did the first version, `49a8128`. Offered 300 jobs of the mix a second, it answered 99†, 105† and 266.
About 1% of varied queries were refused as invalid, as a filter that no row can pass is. All other jobs were answered.

On a Zen 5 machine with AVX-512, beside some other work, the second run of `mix` gave 7,580; 8,140; 7,761, and DuckDB
530; 581; 532. Varied queries gave 2,420; 2,548; 2,650, and DuckDB 131; 112; 114.

The mix repeats four forms of query, so the nodes soon keep [running totals](../docs/storage.md#running-totals) for it. Varied
queries seldom repeat a form, and read their rows. DuckDB 1.5 has no such totals, and no HTTP, noise, ledger or disk. It
has a process on each of 16 cores. Its table is in memory, sorted by day, with enums and narrow integers.

## One job alone

    JOBS=30 bench/doors

These are the least and the greatest of three runs' medians, in ms. Each job is a new, paid count with one filter. ‡

| Visits | Query | HTTP | psycopg2 | Python client | psql | `ration query` |
|---|---|---|---|---|---|---|
| 200,000 | A week, 3 groups | 3.4 to 4.5 | 3.1 to 3.6 | 4.3 to 5.9 | 10 to 13 | 31 to 39 |
| | Three years, 3 groups | 4.8 to 5.5 | 4.1 to 5.3 | 5.9 to 7.4 | 12 to 13 | 35 to 40 |
| | Three years, 6,240 groups | 14 to 15 | 21 to 26 | 20 to 26 | 29 to 35 | 64 to 76 |
| 60 million | A week, 3 groups | 3.9 to 5.1 | 3.7 to 5.2 | 5.2 to 7.0 | 12 to 14 | 38 to 43 |
| | Three years, 3 groups | 11 to 12 | 11 to 12 | 13 to 14 | 19 to 21 | 41 to 45 |
| | Three years, 6,240 groups | 30 to 38 | 36 to 50 | 35 to 47 | 42 to 57 | 81 to 104 |

psycopg2 and psql use PostgreSQL's protocol. The last two columns include starting the program.

## Bursts of dashboards

    DETAIL=1 EXACT=0 WAIT=30s bench/cluster mix:3000:4 pages:5000:8

The standard mix runs at 300 jobs a second. On top of it come 5,000 a second for 1 to 4 s, of which a third span three
years. Every job was answered.

| p99 in ms | Jobs of 8 to 90 days | All jobs |
|---|---|---|
| After six seconds of the mix | 1,537†; 91; 1,019† | 1,972†; 431; 1,732† |
| As the first jobs after the load, with no rows in memory and no totals ‡ | 6,682†; 5,024; 4,409 | 7,332†; 5,408; 5,137 |

## Answers from shared tables

    ROWS=200000 CLIENTS=200 WAIT=30s bench/shared

| A week's count at three facilities | By run |
|---|---|
| Median wait at 200 jobs a second, in ms | 3.2; 3.2; 4.1† |
| Peak, in jobs a second | 17,288; 16,693; 12,414† |

## The ledger alone

    ROWS=0 CLIENTS=600 WAIT=30s bench/cluster ledger:40000:3
    CLIENTS=600 WAIT=30s bench/peer-postgres ledger:80000:2

A job charges a range and stores an answer of about 500 bytes. Ration's days are empty, but it still checks a token,
plans a query, scans each day, draws noise, signs a receipt and indexes the job. PostgreSQL 18 does none of that, and
has no failover or retries. One writer commits its batches to a quorum of 3 replicas, behind a minimal Go HTTP server.

| | Release 0.4.0 | Release 0.3.0 | PostgreSQL |
|---|---|---|---|
| Jobs a second, in turn | 19,667; 18,653; 15,197† | 18,885; 20,719; 14,975† | 39,950; 40,431; 28,807† |

## How far from the hardware's limits

These limits are calculated, in the journal's pages on [a job's cost](job-cost.md) and
[its last trims](last-trims.md).

| Path | What bounds it | Limit, in jobs a second | Share reached |
|---|---|---|---|
| The standard mix | Reading 3.4 MB from memory, and then the ledger | 9,700 | About half |
| Varied queries | Scanning 6 million rows at 0.36 ns each | 7,400 | A quarter |
| The cohort mix, on 4 cores | Reading 9 million rows from memory, at 0.24 ns each | 1,850 | A twentieth, under a real cap |
| The ledger, and shared tables | 160 µs of system calls, signing and replication | 100,000 | A fifth, and a sixth |

## Lost zones and slow nodes

    NODES=10 REPLICAS=5 SHARDS=4 ROWS=2000000 bench/failover kill:zone pause:zone power:zone slow:leader syncs:leader

Ten nodes in five zones take the standard mix at 60% of their measured peak, which gave 2,280 to 3,617 jobs a second. ‡
The *hot leader* leads the newest day's shard. Each fault lasts 6 seconds. The calm p99 was 37 to 119 ms.

| Fault | Runs | The slowest job, in s | The p99 after 3 s, in ms | Jobs refused |
|---|---|---|---|---|
| The hot leader's zone is killed, and restarts | 3 | 0.3 to 0.6 | 50 to 76 | None |
| It pauses, and goes on | 3 | 1.3 to 1.5 | 49 to 79 | None |
| It falls silent, and restarts | 3 | 0.8 to 1.4 | 56 to 102 | None |
| The hot leader runs a tenth of the time | 3 | 5.3 to 5.6 | 49 to 153 | 2% to 6% |
| The same with `WAIT=30s` | 2 | 5.5 to 6.1 | 89 to 92 | None |
| Its syncs take 80 ms longer | 3 | 1.3 to 2.1 | 66 to 95 | 0.3% to 2% |
| The same with `WAIT=30s` | 2 | 1.9 to 3.2 | 50 to 629 | None |
| A follower, or another node, runs a tenth of the time | 1 each | 2.5 | 64 to 68 | None |
| A follower's syncs take 80 ms longer | 1 | 0.2 | 91 | None |

The refused jobs had offered no wait, and got 429. The aim for a slow node is twice the calm p99 after 3 s. It was
**missed** in four of the ten runs with a slow leader.

## A vault

    EXACT=0 WAIT=30s PEAK=mix:12000:3 JOBS=50000 bench/vault peak waits restore

The vault is a MinIO on loopback. It took 4%, 15% and 10% off the peak, where the aim is at most 10%.

| Measure | Result |
|---|---|
| Peak of the standard mix just after the load, with no vault | 5,559; 5,889; 5,894 jobs/s |
| The same with a vault, in turn with those | 5,347; 5,026; 5,324 jobs/s |
| With 50 ms added to each round trip, a lone job's median ‡ | 61 ms for a week, and 71 ms for three years |
| The same at 300 jobs/s of the mix ‡ | A median of 97 ms, and a p99 of 135 ms |
| Restoring every disk, with 111,109 stored jobs ‡ | Answers over every day after 11 s, and healthy after 19 s |

With 200 ms to the vault, three nodes and two shards at 15 jobs/s, the median is 0.33 s for a job on one shard, and
0.65 s across both. The [journal](three-stores.md#measurements) has the runs with three stores.

## One user who misbehaves

    CORES=0-7 STEADY_CORES=8-9 HOSTILE_CORES=10-15 SECONDS_EACH=4 bench/hostile

One analyst sends 50 one-week jobs a second to three nodes of 4 GiB, while another user misbehaves. The aim is a p99
within three times the quiet one. In this one run ‡ every job was answered, and no node passed 1.3 GiB. The script has
more cases.

| Case | The other user | p99, ms |
|---|---|---|
| `quiet` | Does nothing | 5.4 to 5.9 |
| `distinct-20` | Keeps 30 three-year jobs open, each with 20 distinct counts | 13 |
| `huge-answer` | Reads an answer of 40 MB from 36 clients | 12 |
| `unread-answers` | Asks for 10 MB on 600 connections, and reads none | 10 |
| `lists` | Lists large jobs from 30 clients | 11 |
| `repeats` | Repeats a question with a 10 MB answer under new IDs | 11 |
| `fresh-answers` | Pays for new answers of 10 MB from 30 clients | 10 |
| `waiting-jobs` | Queues requests of 60 kB from 30 clients | 6 |
| `small-jobs` | Sends one-week jobs from 600 clients | 11 |
| `quotes` | Asks for quotes from 600 clients | 12 |
| `deep-quotes` | The same with deep arithmetic and 250 orderings | 6 |
| `slow-bodies` | Opens 18,000 connections that begin a body and never end it | 18: just **missed** |
| `no-body` | The same with no token, and opens each again when it is closed | 96: **missed** |

## A crowd of honest users

    CORES=0-7 STEADY_CORES=8-9 HOSTILE_CORES=10-15 EXACT=0 bench/crowded account overload usage

The same 50 jobs a second are timed for 8 s, with the same aim. All were answered. Each row is one run. ‡

| Case | The others | Result |
|---|---|---|
| `account` | One account sends all it can. The analyst sends one job a second. | It gets 3,929 jobs/s, and 4,033 alone. Beside steady light users it is held to a [share](../docs/architecture.md#admission). |
| `overload` | Offer 1.6 times the peak of 3,994 jobs/s, and get over 4,000. The timed jobs span three years. | From ten light analysts, a p99 of 84 ms against a quiet 6: **missed** |
| `usage` | An auditor reads the usage of 10,000 analysts 150 times at once. | A p99 of 10 ms against a quiet 8. One read alone takes 0.4 s. |

With 10,000 analysts (`ANALYSTS=10000 EXACT=0 bench/cluster mix:1000:3 mix:2000:5`), 2,000 jobs a second had a p99 of
17 ms.

## Ten years of the catalog

    GOMAXPROCS=2 go test ./internal/catalog -run - -bench 'TwoHundred|Monthly' -timeout 30m

The benchmark commits 200 loads a night for ten years. Every node has a copy of the catalog, and the members of its
group also have a replica. This table is one run on a busy Zen 5 machine.

| | Disk | Start, in processor time | Memory after the start |
|---|---|---|---|
| A copy | 180 MB | 12 s | 44 MB |
| A replica, with its database's cache | 88 MB | 14 s | 275 MB |

Disk and start grow in proportion to the loads. The catalog's work does not: it is about 4 µs for a job, and 0.15 ms for
a load. Monthly updates of a schema with 74,000 codes add 1.5 MB of disk, 8 s and 185 MB of memory in ten years.

## What a cap buys

    ROWS=200000 CORES=0-3 JOBS=300 bench/cap

This is how many counts with one condition, within ± 500, fit the cap (10, 10⁻⁷) with 24 days a year, by their quotes.
The data is so small that a job's time is mostly its [delay](../docs/privacy.md#time). Each row is one run on four cores. ‡
All but the first three rows ran on a busy Zen 5 machine, with `JOBS=200`.

| A count of | Jobs in a cap | Wait of a job alone, ms | Processor time of a job, ms | Jobs/s from 16 clients |
|---|---|---|---|---|
| Visits in a week | 2,447 | 6 | 3 | 919 |
| Visits in a year | 305 | 11 | 7 | 439 |
| Visits in three years | 111 | 12 | 10 | 290 |
| Visits in ten years | 42 | 51 | 21 | 83 |
| Patients in a week | 7,339 | 10 | 4 | 404 |
| Patients in a year | 7,339 | 19 | 10 | 232 |
| Patients in three years | 7,339 | 29 | 16 | 150 |
| Patients in ten years | 7,339 | 45 | 29 | 98 |
