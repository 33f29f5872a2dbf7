# Overload

## The problem

At three times its capacity the cluster should keep its throughput, refuse the excess quickly, and protect light users. The first
design (a fixed number of slots, a fair queue by analyst, and 429 after a second in it) passed its unit test and failed on a cluster:
offered 20,000 ledger-only jobs a second it answered 3,327, with a median wait of 14 s. Each fix uncovered the next hidden queue.

| Where jobs really waited | How we knew | Fix |
|---|---|---|
| In sockets. A second of queueing at 20,000 a second is 20,000 connections, whose stacks the collector then scans | The descriptor limit, and GC in the profile | A queue that has lasted a second gives each job 50 ms. 15,986 answered a second (e7807ff) |
| In Go's run queue. Scans handed their cores to each other, and a woken goroutine runs next, so requests were not even read | Admission had no queue while clients waited 10 s | A scan yields after it gets a core. More 429s, waits still 8 s |
| Behind the ledger. A job gave its slot up after 100 ms, so that an election would not block other shards. Under load every job did | The slowest wait fell from 13 s to between 4 and 6 when it stopped | Give it up only if the shard has said nothing to this node for 150 ms (21701be) |
| Among wide scans. Narrow jobs finish first, so wide ones came to hold every slot | 156 goroutines waiting for a core, all wide | Slots are weighted by width until the scan ends |
| In the kernel. Three nodes on one machine each ran a scan thread for most cores, and each Raft hop waited behind them | With half the threads, the median at 2,300 jobs/s was 10 and 24 ms on two machines, against 26 | `ration up` gives each node its share of cores for scans |

The same failure at 200 nodes is in [relays.md](relays.md).

## The ledger alone

The goal was twice PostgreSQL behind a batching writer. It is missed; [the figures](../docs/performance.md) say by how much. The
profile is flat. Of a node's CPU, about a fifth is `net/http` and its system calls, a sixth the three replicas' apply and checkpoints,
a tenth Pebble, 5 to 8% the receipt's signature, and a fifth parsing, compiling, scanning empty days and drawing noise, none of which
the peer does. What was tried:

- Each replica read the store to see whether a repeated question had a better release: 8% of all CPU, on the leader's one goroutine.
  A map of popular questions cut it to 2%.
- A node's live heap is small, so it collected many times a second. It now has a ballast.
- Checkpoints every 4 MB rewrote each active analyst's account five times a second. They now scale with cores.
- The reply no longer carries the answer back to the node that made it.

Caching plans would have helped this benchmark, whose SQL never changes, and few real users. We left it out.
