# Where blocks live, and how a job reaches them

## The problem

A block of 55,000 rows takes 4 to 60 µs to scan. A call between nodes costs about 200 µs of processor
time at its two ends together (the slope of the first table below), and a round trip. So a call is worth
many blocks, and placement should be judged by calls per job. It also has to spread the newest days, which
85% of jobs read, and to keep every node useful when there are 200.

All figures are from one 32-core AMD EPYC virtual machine that was heavily shared (load averages of 20 to
390). Counts of calls are reliable. Times are good for rough ratios only.

## Two designs

**A set of nodes for each run** (7b2ad95, removed in 9f26fe7). Each run of 28 days goes to R nodes by
rendezvous hashing. It stores the least.

**Stripes, and the newest days everywhere** (kept). Runs are dealt in turn to 10 stripes. A stripe lives on
max(R, nodes/10) nodes, so every node holds one and no job needs more than 10 calls. Every node also holds
the newest 35 days, so a week or a month up to today needs none.

`go test ./internal/blockstore -run none -bench FanOut`, with the two constants changed: 100 stores in one
process over TLS sockets, R = 5, tiny blocks, medians of 3. Processor time includes the idle nodes' own
background work.

| Stripes | Days everywhere | Copies of a block | Mix: calls | Mix: CPU µs | Three years: calls | Three years: CPU µs |
|---|---|---|---|---|---|---|
| 40 (a set for each run) | 0 | 5.0 | 3.72 | 1,878 | 26.0 | 9,413 |
| 40 | 35 | 8.0 | 2.70 | 1,710 | 25.7 | 9,267 |
| 20 | 35 | 8.0 | 2.49 | 1,545 | 19.3 | 8,192 |
| **10** | **35** | **12.9** | **1.67** | **1,242** | **9.0** | **5,123** |
| 5 | 35 | 22.6 | 0.98 | 1,033 | 4.0 | 4,021 |

With 200 stores, the last three rows kept their calls (2.50, 1.61 and 0.99 on the mix). The first two could
not be run there: their connections passed the process's limit of 20,000 open files.

Then 100 real processes under `ration up` (10 shards of 5, 20 million rows) and `ration bench`:

| Placement | Mix at 400/s: calls, p99 up to a week, p99 over a year | A third of jobs wide, at 200/s: the same |
|---|---|---|
| A set for each run | 3.72, 282 ms, 395 ms | 10.33, 404 ms, 539 ms |
| The same, newest days everywhere | 3.11, 907 ms, 1,200 ms | 9.14, 271 ms, 405 ms |
| Stripes | 1.71, 184 ms, 370 ms | 3.76, 151 ms, 236 ms |

Those waits are mostly the machine's: see the 907. Processor time per job, 19 to 20 ms on the mix in all
three, was swamped by running 100 processes and showed nothing. The first run after a restart, with cold
connections, hedged 1.0 and 1.6 times a job in the first two designs, and the second design's p99 then was
374 and 628 ms, the first's 1,904 and 2,527 ms. The stripes were not run cold.

Five stripes make fewer calls still. But a node then holds a fifth of the data: with the newest days, 2.3 GB at 600
million rows, over half of a one-core machine's 4 GiB. One call would also carry 220 blocks, which such a machine scans
one after another. Ten leaves room there. The price is storage: 26 copies of a block on 200
nodes. No node holds more than it would in a cluster of 50, so it is paid in disks that would otherwise be
empty, except when 200 processes share one machine.

A load waits only for R copies. The other holders fetch theirs after the commit, and until then a scan that
misses moves on to the head of the stripe's ranking. Holders are chosen by fewest stripes first and hash
second, since plain rendezvous hashing with so few stripes leaves some nodes with several and others with
none. Losing one of 195 nodes moves 2.7 of the 190 stripe copies on average.

## Fan-out

The entry node calls the holders directly: with at most 10 calls, a tree of relays would add a round trip
and save little, so none was built. Each node keeps to one favourite holder in a stripe unless it is loaded or
was just slow, so it needs about 10 connections for scans and not 200.

Hedges have since been [removed](scan-routing.md). A hedge may split one slow call among several nodes, so replies can overlap, and a sum cannot be taken
apart. A reply is therefore merged whole or not at all. Hedges are limited to a tenth of calls.

On 8 processes with 60 million rows and 100 jobs/s, a third of them three years wide, 30 of one node's files
were overwritten, a data node was paused for 3 s and another was killed. All 1,421 jobs were answered, none
wrongly, the slowest in 78 ms, and the files were whole again 1.3 s after the damage.

## Memory, not mapped files

Mapping the files was the first plan. But a file damaged after its checksum was verified shows through a
mapping into answers until the scrub comes by, and a truncated one kills the process. So blocks are read
into private memory, checked there, and kept outside Go's heap, newest first up to a limit. Reading 947 MiB
from the page cache takes about a second (0.9 to 2.2), in the background. Three nodes with 21,100 blocks each
went from start to a three-year answer in 0.97 s. A copy in memory also repairs its own file.

One goroutine did that reading, and at 600 million rows the first scans overtook it and took up to 6.5 s. It now
reads on all the scanning cores until memory is nearly full: 2.4 GB took 4.5 s on 8 against 10.7 s on one, at a load
average of 300 (`BenchmarkWarm`).

Huge pages, by carving blocks from large regions, took the four shapes of the mix over three years from 79
and 92 ms in all to 73 and 72 (best of 9, two runs each).

| One node, 60 million rows, medians of two runs | A week | Three years, 1 core | Three years, 15 cores |
|---|---|---|---|
| Count, two predicates | 34, 37 µs | 8.3, 7.3 ms | 2.0, 2.3 ms |
| Count by region | 48, 53 µs | 13.2, 14.8 ms | 6.1, 2.4 ms |
| Mean by two columns | 411, 345 µs | 71, 45 ms | 6.5, 7.0 ms |
| Count by diagnosis | 115, 107 µs | 9.3, 9.1 ms | 3.4, 1.8 ms |
| Distinct patients | 12, 12 ms | 1.8, 1.4 s | 0.8, 0.9 s |

Distinct patients gain least from more cores, because the cores' sets are merged by one of them.

## Mistakes

- Scans run on their callers' goroutines and pass a core on every 250 µs. I thought that leaving one of Go's
  processors free was enough for the network. Under overload it was not: a woken scan runs next, ahead of
  goroutines woken by the poller, and refusals took 10 s. A scan now yields once after it is granted a core.
- After maintenance was reordered, the scrub ran after the hand-over, found the dropped files missing and
  rewrote them from memory. A draining node never emptied. It showed only under the race detector, in one
  run of four.
- Checking every file's size and date every 5 s looked free. With 21,100 blocks the idle node used 6% of a
  core, and each load set the check off on every node. It now runs on a timer that grows with the blocks.
