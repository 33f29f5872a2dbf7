# Figures of earlier builds

The manual has only figures that were taken for this release. These were not taken again, mostly because a run is long.
Each heading names the commit or the release that first recorded them, and they are of that build or one shortly before it.

## A billion rows (`eb5b74ec`)

    GOMAXPROCS=4 bench/billion

The script loads ten years of 4 million patients in 20 parts, on two nodes of 4 GiB with one replica and no memory for columns. This is one run on a Zen 5 machine that other work overloaded.
It predates the segments' index by code, which adds about half to these files.

| Measure | Result |
|---|---|
| Making and loading the rows, two parts at a time | 17 minutes, and 4 µs of the nodes' cores for each row |
| Peak memory of a loader; of a node | 0.3 GB; 3.7 GB. While it loads, a node needs about 1 KB for each of its patients. |
| What each node holds, of two; of four | 5.8 GB; 3.0 GB |
| 31 answers of the cohort mix, against exact values | None was wrong. |

| Ten years from a cold disk, in three runs | Reads | Seconds | The disk alone would take |
|---|---|---|---|
| A filtered count of visits | 0.4 GB | 0.59; 0.32; 0.37 | 0.2 |
| The mean of one lab test | 4.2 to 5.2 GB | 3.7; 5.3; 3.1 | 2.1 |
| A cohort of two tables | 4.5 GB | 7.8; 8.0; 7.2 | 2.5 |

The aim is the disk's speed: **missed**. [The journal](scans-at-scale.md) says why.

## Drawing noise (release 0.1.0)

| Measured | Result |
|---|---|
| One cell, at scales from 70 to 3.5 × 10⁸ | 32 to 48 ns |
| One cell, at the worst scale (far below 1) | 95 to 117 ns |
| Draws beyond two scales against draws within half a scale, 10 million draws, 6 runs | Means within 0.6 ns; Welch's t from −0.8 to 1.5 |

From `go test ./internal/privacy -run none -bench .` on one core of a busy 32-core AMD EPYC virtual machine.

## The fault test (release 0.3.0)

Measured with a development build that stored day blocks, on a 32-core AMD EPYC virtual machine that was overloaded by other work. By default, rounds take turns among clusters of
3, 5 and 7 nodes.

| | Many small clusters | More shards | One that uses relays |
|---|---|---|---|
| Options of `go run ./test/faults/cmd/faults` | `--rounds 8 --parallel 4 --duration 100s --rate 200` | `--shape 9,12,3 --rounds 2 --parallel 2 --duration 80s --rate 200` | `--shape 25,5,5 --duration 70s --rate 1000` |
| **Violations** | **0** | **0** | **0** |
| Jobs | 199,922 | 41,385 | 86,179 |
| Faults | 317 | 92 | 31 |
| Revocations, limits, loads | 690, 168, 597 | 134, 36, 131 | 63, 41, 52 |
| Requests with a revoked token | 9,101 | 2,289 | 3,815 |
| Answers first read after their rows were replaced | 1,372 | 655 | 250 |
| Charges audited | 132,282 | 28,187 | 47,901 |
| Identical retries | 188,883 | 44,183 | 104,535 |
| Holds seen in doubt | 219 | 83 | 0 |
| Longest life of an abandoned hold | 16.0 s | 5.2 s | 1.4 s |
| Longest since every shard last had a majority | 1.5 s | 1.7 s | 1.4 s |

A hold's life is followed for the struck three-year jobs, where the figure is an upper bound, and for holds listed as in doubt.

On 200 one-core virtual machines with 40 shards of 5 and a development build, `faults outside --rate 1500 --duration 110s` found **no violation in 167,315 jobs**.
The faults were two partitions, one of them one-way, and power cuts on the newest shard's leader, on three of its five members, and on all 200 machines at once. A power cut
dropped every write that had not been synced. The longest hold in doubt lasted 34 s, while shards had no majority.

## Free work (`02a7c2ac`, release 0.2.0)

The slowest refusal known took 18 ms, and the slowest dry run 39 ms (`BenchmarkFreeWork`). In release 0.3.0, checking arithmetic past 18 digits took up to about half a second on a busy machine.

## Two hundred processes (release 0.3.0)

These figures are of a build that stored day blocks, as 0.3.0 does. They are the range of three runs of 200 processes
with 40 shards of 5 replicas, on one otherwise idle machine of 32 AMD EPYC cores:

| | Median | p99 |
|---|---|---|
| From starting the processes to serving | 29 to 48 s | |
| A new node's resident memory | 83 to 85 MB | 111 to 120 MB (the largest) |
| Adding a user, over 10,000 in a row | 6.8 to 7.4 ms | 41 to 43 ms |
| Loading one small day, over 1,100 in a row | 202 to 206 ms | 285 to 292 ms |
| A count over those three years, over 100 in a row | 32 to 33 ms | 102 to 108 ms |
| The holds of such a job end after its coordinator is killed | 0.21 to 0.24 s | |
| A node with an emptied folder then serves again after | 0.5 s | |

    go test ./test/operations -run '^$' -bench TwoHundredNodes -benchtime 1x -timeout 20m

## The verifiers (release 0.2.0)

The machine was a 32-core AMD EPYC, shared with other work at a load average of 110 to 260, so the times are long.
Memory is the peak of all of a verifier's processes together.

| History | Also given | `ration audit verify` | `verify.py` |
|---|---|---|---|
| 11 million jobs on 1 shard, 2.8 GB | | 20 s, 138 MB | 364 s, 73 MB |
| | An earlier export and 6 million answers | 103 s, 273 MB | Not measured |
| 11 million jobs on 40 shards, a third of them on several, 4.3 GB | | 44 s, 181 MB | 598 s, 91 MB |
| | An earlier export and 1.5 million answers | 109 s, 256 MB | 1,447 s, 438 MB |
| 2.3 million jobs of `ration bench` on 40 shards, 1.4 GB | | 11 s, 173 MB | 282 s, 93 MB |
| | Its answers: all for Go, and a quarter for Python | 63 s, 309 MB | 485 s, 437 MB |

`verify.py` checks answers in at most 9 processes, and each small one takes 0.6 ms of a core. `bench/audit` invents the
histories of 11 million jobs and times both verifiers, with 6 million answers. Set `SHARDS=40` for the second.

Exporting 1 million jobs from 40 shards takes 8 s, and 40 MB on the node.

## The loader's memory (release 0.3.0)

`ration load` reached about 2.5 GB for large days.

## The simulation (before release 0.4.0)

Seeds 1 to 10,000 took 6 minutes on ten cores of a busy AMD EPYC, with `-run TestSeeds -seeds 10000`, on a build from
before release 0.4.0.

| | |
|---|---|
| Violations | 0 |
| Virtual time | 83 hours |
| Faults | 225,000 |
| Jobs that ended | 467,000, of which 282,000 had a new answer |
| Confirmed revocations, limits and loads | 19,718, 38,279 and 59,585 |
| Answers computed again from their seed | 15,640 |
| IDs sent again for other days | 76,784, of which 218 got through while the index was away |
| Unnoticed rollbacks | 1,365 |
| Disks set aside and rebuilt | 7,522 |
| Longest life of a hold once the 30-second promise applied | 4.5 s |
| Longest life of a hold, counting the time under faults and in doubt | 30.7 s |
| Longest wait of a job that fitted, once the 5-minute promise applied | 4.5 s |

## A long history (`9843dd02`)

**11 million stored jobs** (`ROWS=6000000 EXACT=0 MIX=mix:300:10 FILL_RATE=9000 bench/history`, on 12 cores of a machine that other work kept busy).
They take 9.6 GB of disk and 1.5 GB of memory on each node. At the end the cluster still stored all 9,000 jobs a second that were offered, and then answered 300 a second of the mix at a p99 of 7 ms.
After all three nodes are killed, it is healthy 4 s after they start, and the p99 is 18 ms while they check their files. A cold disk has not been measured.

## Nightly loads (`c5474554`)

    ROWS=2000000 bench/aged

Jobs on an old week cost the nodes 1,306 to 1,341 µs each after 1,100 nightly appends, and 1,294 to 1,397 µs on the same rows loaded at once.
Those are four runs each at 4,000 jobs a second, on 8 cores of that machine with the data in memory. The aim was under 10% more.

## The answer store (`4b1447a2` and `c5474554`)

These figures are from a virtual machine at a load average of about 30, with all nodes in one process. Processor time is
that of all nodes together, and includes hashing and compressing.

| Nodes, replicas | Answers a second | Bytes | Processor time for each | Median wait |
|---|---|---|---|---|
| 3, 3 | 4,000 | 300; 5,000 | 84 µs; 205 µs | 164 ms; 159 ms |
| 3, 3 | 30,000 | 300; 5,000 | 43 µs; 150 µs | 198 ms; 202 ms |
| 40, 5 | 4,000 | 300; 5,000 | 160 µs; 359 µs | 151 ms; 148 ms |

With 11 million answers on three nodes, a store opens in 0.12 s and has compared itself with its peers a second later.
The three have 54 MB of heap, as they do with 400,000. An old answer is read in 0.1 ms from the page cache, and an empty
disk is refilled in 135 s.

    go test ./internal/store/answerstore -run '^$' -bench Put -cpu 8 -benchtime 30000x
    go test ./internal/store/answerstore -run '^$' -bench History -benchtime 1x -answers 11000000 -timeout 20m

## Forms of query (`62035e91`)

These figures are of an earlier release, on day blocks. [Segments](../docs/storage.md#speed) count distinct patients far faster.
They are from one core of the machine in [performance](../docs/performance.md), which has no AVX-512, over three years and 60 million
visits; best of three. Other benchmarks ran on other cores. Planning also compiles the scan, which adds up to about 0.1 ms to the first column.

    go test ./internal/query -run '^$' -bench . -cpu 1 -count 3

| Query | Parse and plan | Noise and JSON | With the scan |
|---|---|---|---|
| Count, two conditions | 5 µs | 1 µs | 14 ms |
| Count, five conditions with 160 listed values | 47 µs | 1 µs | 71 ms |
| Count by diagnosis (520 rows) | 4 µs | 90 µs | 10 ms |
| Mean cost by two categories | 11 µs | 22 µs | 43 ms |
| Count and sum by diagnosis and region (6,240 rows) | 11 µs | 2.2 ms | 149 ms |
| Count by CDC week | 143 µs | 35 µs | 5 ms |
| Count by `CASE` age band | 16 µs | 2 µs | 13 ms |
| Count by `FLOOR(cost / 1000)` | 678 µs | 11 µs | 72 ms |
| Rounded ratio with `FILTER`, by facility | 11 µs | 323 µs | 83 ms |
| Median cost | 5 µs | 17 µs | 93 ms |
| Median cost by diagnosis | 6 µs | 3.8 ms | 155 ms |
| Distinct patients by region | 4 µs | 29 µs | 1.4 s |

## Scans with AVX-512 (`c5474554`)

These figures are from an AMD EPYC virtual machine (Zen 5, with AVX-512) that other work shared. Repeats differ by up to
a half. [Performance](../docs/performance.md) has whole jobs.

**Three years on one core:** 60 million synthetic visits in 5 buckets, in processor time, the best of 5 runs. A scan can
be no faster than its bytes, which one core reads at up to 25 GB/s, or than one write to a table for each row and pass
that scatters, at about 0.3 ns. `benchmark_test.go` has each shape's SQL.

| Shape | Bytes a row | Passes that scatter | Limit, ms | Segments, ms | Day blocks, ms |
|---|---|---|---|---|---|
| `mix-count` | 1.3 | 0 | 3 | 4 | 5 |
| `mix-region` | 1.4 | 0 | 3 | 4 | 5 |
| `mix-average` | 5.0 | 0 | 12 | 26 | 22 |
| `mix-diagnosis` | 0.2 | 0 | 0.5 | 3 | 1.5 |
| `five-terms` | 7.3 | 0 | 18 | 22 | 22 |
| `sum` | 2.9 | 0 | 7 | 11 | 14 |
| `variance` | 2.9 | 0 | 7 | 44 | 42 |
| `count-facility` | 1.0 | 1 | 18 | 20 | 21 |
| `average-facility` | 3.9 | 1 | 18 | 31 | 35 |
| `median-cost-payer` | 3.3 | 1 | 18 | 32 | 33 |
| `distinct` | 2.5 | 1 | 18 | 60 | 850 |

    go test ./internal/column -run '^$' -bench Segments/years -cpu 1 -benchtime 5x

`GODEBUG=cpu.avx512bw=off` chooses AVX2. `-bench ThreeYears -duckdb` times DuckDB on the same rows. Ten cores together
read about 14 GB/s each, which bounds long filters. If a bucket has only 1,000 rows a day, runs are short, and a query
that groups by day or by a sorting column takes up to 2 ns a row.

## Single figures

| Commit | Figure |
|---|---|
| `9843dd02` | In three runs of `ROWS=12000000 bench/crowded unlock`, 150,141 waiting jobs were charged within 40 s. Another analyst's p99 was 50 to 62 ms against a quiet 8 to 10, which misses the aim of three times. |
| `034094c2` | After `bench/vault restore` with 1,041,736 stored jobs, every day was answered in 22 s, and the cluster was healthy in 58 s. |
| `65b81e37` | A file of 60 million rows in no order, with UUIDs, foreign timestamps and 10 million patients to join, was read and sorted in 9.0 s on a busy Zen 5 machine (`BenchmarkRead/export`). |

The first two were started again for this release, as was `bench/aged`. Each was stopped after 100 to 140 s, with no result.

## One core's scans, before release 0.7.0

    go test ./internal/planes -run '^$' -bench ThreeYears -cpu 1 -benchtime 5x

This is one core's time for three years of 60 million visits in 5 buckets. Each figure is the best of 5 runs on
[the benchmarks' machine](../docs/performance.md#how-the-figures-are-taken), which has no AVX-512. Beside other work that floods
the caches, scans took up to twice as long. `benchmark_test.go` has each shape's SQL. The limits assume a Zen 5 core's
25 GB/s, and 0.3 ns for each row that is scattered.

| Shape | Bytes a row | Limit, ms | Measured, ms |
|---|---|---|---|
| `mix-count` | 1.3 | 3 | 5 |
| `mix-region` | 1.4 | 3 | 8 |
| `mix-average` | 5.0 | 12 | 43 |
| `mix-diagnosis` | 0.2 | 0.5 | 4 |
| `five-terms` | 7.3 | 18 | 37 |
| `sum` | 2.9 | 7 | 15 |
| `variance` | 2.9 | 7 | 40 |
| `count-facility`, which scatters | 1.0 | 18 | 31 |
| `average-facility`, which scatters | 3.9 | 18 | 52 |
| `median-cost-payer`, which scatters | 3.3 | 18 | 52 |
| `distinct`, which scatters | 2.5 | 18 | 89 |

## Release 0.6.0 beside the first working version

`49a8128` has no vault or delays, so both ran the standard mix under a cap of ρ = 10⁶, with no vault, on 16 cores.

| | `49a8128` | 0.6.0 |
|---|---|---|
| Offered 100 a second: the p99, ms | 274; 313; 346 | 91; 92; 90 |
| Jobs a second at the peak | 151; 146; 153 | 5,040; 5,054; 5,029 |

## A month of upkeep, in release 0.6.0

    VAULT=1 bench/upkeep

Among 300,000 patients with 1.8 million visits, each of 30 nights has 20 opt-outs, 50 merges and a new table of
patients. In two runs on a busy machine, all 60 free jobs that don't read that table stayed free, and the 20 that read
it did not. Counts equalled DuckDB's. A night's merges and opt-outs took 2.6 and 3.2 s at the median.

## Timing as a channel

These are runs of `bench/timing` on one core. The table and the last paragraph are of release 0.4.0, and the runs in lanes of 0.6.0.

| `ONLY` | What is timed | `ROUNDS` | Tests | Largest \|z\| | The least leak that would show |
|---|---|---|---|---|---|
| `steps` | The worst queries known, on an empty day, a full tile, an outlying code and a lone cell | 200 | 70 | 2.4 | |
| `unpaid` | Every reply that costs nothing, for an expression that is slow only with the row | 50 | 7 | 1.4 | 0.5 to 27 ms |
| `paid` | Five ordinary queries whose filter matches the row | 2,000 | 5 | 2.0 | 33 to 52 µs |
| `noise` | One count, with each mechanism | 5,000 | 4 | 2.0 | 11 to 21 µs |

`bench/cohort-timing` had 48 cases of 81 pairs, with |z| of at most 2.3. In lanes the worst patient gave |z| of at most
2.7 with each set of kernels, in [runs](one-patient-in-0.6.0.md#why-the-timing-script-missed-its-planted-leak)
that each found a planted leak of half a millisecond.

`ONLY=rows` times scans inside a process, and so resolves far less time than a client can. Its check of cohort queries
floods the caches between a patient's days. Over 28 days, the worst patient takes 367 ± 16 µs of the 553 that
[a join of pairs](last-trims.md#a-radix-sorts-price) pays for. In six runs they took 63 to 107 µs of the 139
that [a window](cold-days.md) pays for.
