# The baseline, and measuring against it and the peers

`baseline` is commit `49a8128b0c1f0ba3b5bd14791e06c33a9b92808f`, the first on which an analyst got a noisy answer, charged
once, over 60 million visits from real processes. Its scan was a plain loop over bytes. `docs/performance.md` describes
the machine (16 cores of a Zen 3) and has the current figures in full.

    git worktree add ../baseline baseline && (cd ../baseline && go build ./cmd/ration)
    SERVER=../baseline/ration EXACT=0 bench/cluster mix:30:4 mix:150:3

| | `baseline` | Runs | `87fa768` |
|---|---|---|---|
| Standard mix, most jobs answered a second | 143 to 156, with 150 offered; 141 with 500 | 3; 1 | 3,530 to 3,940 |
| Standard mix at a p99 of 100 ms | Never: 173 to 209 ms at 30 jobs/s | 3 | 3,000 to 3,800 |
| Standard mix, offered 1,000 to 4,000 | 104 to 127 a second, after waits of up to 21 s | 1 | |
| Ledger alone, offered 9,000 | All, at a p99 of 26 to 40 ms | 3 | |
| Ledger alone, offered 20,000 | 8,400 a second | 1 | All (`23a7ab2`) |
| A lone week; three years (p50) | 7.5 ms; 61 ms | 1 | 4 ms; 9 ms |
| `bursts` | p99 1,169 ms at 60 a second | 1 | 111 to 279 ms at 800 |
| `wide` | p99 505 ms at 50 | 1 | 61 to 91 ms at 900 |
| `filters`, overloaded | 10 a second | 1 | 970 to 1,070 |
| `cells` | p99 810 ms at 120 | 1 | 90 to 211 ms at 800 |
| `shapes`, overloaded | 83 a second | 1 | 1,290 to 1,470 |
| Bytes a row; a node without data | 24.1; 41 MB | 1 | 19.6; 38 MB |
| Loading the CSV | 6.8 to 10.7 s | 3 | 6.6 to 7.4 s |

The rows with three runs alternated with `87fa768` and DuckDB in one sitting. The single runs are from earlier
sittings. Retries, floods and failover were not measured on the baseline.

The baseline fails the comparison with exact values: when noise carries a mean past a bound, its interval has no width
(fixed in `ce8fdb7`). Hence `EXACT=0`. The single runs were driven by a later `ration bench`. Once tokens were made at
the client, that could no longer add users to a baseline cluster, which cost one sitting its baseline figures. Now each
server is driven by its own.

## The mix along the way

| Commit | Layout | Best rate in each round | `filters`, overloaded |
|---|---|---|---|
| `24d814f`, `1ba82e2` | Bit planes, sorted by diagnosis | 2,820 or more (one run) | 1,835 (one run) |
| `23a7ab2` | A second order of every block, 24 bytes a row | 2,100 to 2,850, on a busy host | 980 to 1,400 |
| `87fa768` | Sorted by the narrow categories, with a small side order | 3,530 to 3,940 | 970 to 1,070 |

The last layout bought the mix up to a third, and cost long filters about two fifths on this processor.

## What I got wrong

- **The processor.** The kernels were tuned on a Zen 5 with AVX-512, and the quiet machine turned out to have AVX2 only.
  `23a7ab2` was a gain on the first and a loss on the second. With the first layout, scans alone ran 4,077 jobs a second
  on the 16 cores, so no work on the rest of the job could have reached ten times DuckDB.
- **Finding a peak by flooding.** My first rates were 3 to 14 times too high, and gave 2,480 down to 1,580 a second for
  a version that holds 2,820. Refusals aren't free when the load generator shares the cores. A ladder must cross the knee.
- **PostgreSQL.** I expected about 25,000 jobs a second from a batching writer. One statement to a batch, with the
  spend kept in the writer's memory, does 62,000 to 95,000, and 50,000 behind HTTP. Ration's ledger is at half of that.
- **DuckDB's best setup** is two setups. A forked process on each core peaks 19% to 47% higher than 16 threads in one.
  But a three-year query then has one core, and takes over 300 ms, so the rate at a p99 of 100 ms needs the threads. My first
  open-loop runs also charged DuckDB for the second that forking takes.
- **Filling the history on full days** measured scans, and stored 1,100 jobs a second. The days are now empty until the
  answers are stored. A second try, on `3441fc5` and a machine at a load average of 300 to 750, ended at a million jobs
  when a request to the cluster timed out. I did not find out why. The third is below.

## The cliff at ten million jobs

The third fill, on `87fa768`, ran evenly to 10.2 million jobs and then all but stopped, for the four minutes that I left
it. Even after the load ended a lone week took 476 ms, on a machine at a load average of 200. A profile of the leader put
94% of applying the log in `Store.Get`, mostly reading Pebble's filter blocks from disk. Pebble counts memtables against
its cache's size, so two of 32 MB left nothing of a 64 MB cache. The store's own filter hides that while job IDs are new.
My reading is that once clients retry, every look-up goes to Pebble, and the delay causes more retries.

Processor time of a look-up that reaches Pebble, on a copy of that node's state:

| Cache | Last level's filters | Cached, MB | Key present, µs | Key absent, µs |
|---|---|---|---|---|
| 64 MB | used | 0 | 362 | 266 |
| 64 MB | skipped | 0 | 323 | 205 |
| 256 MB (kept, `39e0c2a`) | used | 52 to 55 | 150 | 32 |
| 256 MB | skipped | 77 to 87 | 143 | 67 |

I suspected the last level's large filters first, and they were not the cause. Two things are left. The filters grow with
the history, so at some size they will outgrow this cache too. And a job gives up its admission slot when its shard is
silent, which a very slow shard also is: about 4,000 jobs were waiting on the ledger in one node.

## The timing check

Timing two filters on one dataset confounds the row with the constants, which compile to different circuits. Timing one
filter on two datasets confounds it with where their blocks lie in memory. `bench/timing` crosses the two: half the
filters match a row in one dataset and half in the other, so both effects cancel, and the differences are symmetric
unless the row itself takes time. A test that passes says little without its power, so each also reports the least
added leak that it would have caught.
