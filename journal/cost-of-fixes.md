# What the fixes after 0.2.0 cost in speed

Many fixes touch a job's path: compiling before the charge, the checks of reused answers, the catalog's word on stale copies, the sign of life of each
connection, and the clients' hedging. They were timed together, on an otherwise idle machine of 32 virtual cores, with the two builds taking turns. Nothing was tuned.

    EXACT=0 SEED=1 CLIENTS=160 WAIT=30s bench/cluster mix:10000:3 varied:4000:2

| Rows | Builds | Mix, jobs/s, by run | Varied queries |
|---|---|---|---|
| 12 million, at twice those offered rates | `2aaa840`, before most of the fixes | 7,701; 9,001; 8,279 | 3,789; 3,852; 4,102 |
| | `6a90551` | 8,190; 8,451; 8,517 | 3,973; 3,909; 4,207 |
| 60 million | `1f58b1b`, release 0.2.0 | 3,134; 2,913; 3,127 | 1,031; 1,096; 1,355 |
| | `6a90551` | 2,834; 3,308; 3,012 | 1,178; 1,500; 1,205 |

No cost shows beyond the spread of the runs. The worst was the mix at 2,834 a second, with a p99 of 524 ms against 383 to 465 for release 0.2.0. Loading the 60 million rows took
7.2 to 7.6 s, against 6.6 to 6.8 and once 10.4. The fixes were not timed one by one, so a small cost may hide behind a small gain.

## The later fixes

These came after `c466be6`: one request to an ID, the queue for absent days, reuse across kinds of noise, and the hash in each frame of the log. The machine and the turns were the same.

    SHARDS=8 ROWS=12000000 EXACT=0 SEED=1 CLIENTS=160 WAIT=30s bench/cluster mix:20000:3

| Change | Shards | Before, jobs/s | After |
|---|---|---|---|
| All, up to `30c3a0d` | 1 | 7,667; 8,379; 8,678 | 8,317; 8,381; 8,469 |
| All, up to `30c3a0d` | 8 | 6,473; 6,541; 6,520 | 6,220; 6,393; 6,136 |
| `26159af`, every shard is told every ID | 8 | 6,094; 6,775; 6,857 | 6,256; 6,260; 6,048 |
| `8092051`, a hash in each frame | 8 | 5,477; 6,033; 5,482 | 6,096; 5,810; 5,611 |
| All from `30c3a0d` to `0fc00f0` | 1 | 7,451; 8,080; 8,652 | 7,754; 8,319; 8,781 |
| All from `30c3a0d` to `0fc00f0` | 8 | 5,582; 6,304; 6,766 | 5,983; 6,751; 6,252 |
| All from `2222b32` to `597c440` | 8 | 5,631; 6,258; 6,015 | 5,539; 6,061; 6,012 |
| The same, with `varied:8000:2` | 8 | 3,284; 3,384; 3,542 | 3,237; 3,617; 3,347 |
| `7d708a8`, rounding is proved harmless, with `varied:8000:2` | 8 | 2,659; 3,384; 3,216 | 3,041; 3,277; 2,812 |
| `e3bc2e6`, a second look for reuse; other tenants took the processors in three runs | 8 | 5,744; 4,231; 5,256 | 4,311; 3,229; 5,468 |
| `2ab80ba`, answers only on listed disks | 8 | 6,060; 6,176; 6,015 | 6,144; 6,183; 6,280 |
| All from `e617eaf` to `4490645` | 8 | 5,656; 6,609; 6,511 | 6,130; 6,622; 6,280 |
| The same, with `varied:8000:2` | 8 | 3,372; 4,315; 3,796 | 4,001; 4,325; 3,697 |
| `ac88a05`, granted jobs start in turns | 8 | 5,703; 5,993; 5,908 | 5,697; 6,063; 6,219 |
| `d1dcb05`, a file of answers is checked at each sync | 8 | 5,558; 5,336; 5,969 | 5,666; 5,801; 6,021 |
| `e4cc2b2`, a job whose source is outdated is sent round again | 8 | 5,520; 5,954; 5,893 | 5,812; 6,440; 6,013 |
| All from `1e7ba9c` to `11295b1` | 8 | 5,561; 7,032; 6,308 | 5,932; 6,866; 6,547 |
| The same, with `varied:8000:2` | 8 | 3,634; 4,151; 3,990 | 3,748; 4,265; 3,899 |

The rows are from different machines, so only a row's two sides compare. On eight shards the fixes cost about 5%, and telling the IDs accounts for that. On one shard no cost shows.

## On 200 nodes

`BenchmarkTwoHundredNodes` passed three times of three at `e617eaf`, with its coordinator killed halfway through reserving; [the manual](../docs/operator.md#what-a-node-costs) has the figures.
It takes six minutes on an idle machine, and two earlier tries had been stopped too soon, one of them on a busy machine. A shorter form, with 300 users and the 1,100 days in 22 loads, was run in turn with release 0.2.0:

| | `1f58b1b` | `e617eaf` |
|---|---|---|
| From starting the processes to serving, s | 17.9; 12.1; 12.0 | 38.6; 34.4; 29.4 |
| A load of 50 days, median, ms | 1,274; 1,189; 1,179 | 1,149; 1,201; 1,228 |
| A three-year count, median, ms | 54; 52; 53 | 33; 33; 33 |
| An emptied node serves again, ms | 259; 153; 150 | 385; 383; 417 |

Founding so many nodes on one machine takes over twice as long as it did. Which fix costs that was not looked into.
