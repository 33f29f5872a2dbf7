# Admission and overload

## The problem

Release 0.1.0 had seven controls, each added for one overload of honest jobs (see [below](#before-honest-overload)). Only one knew whose
work it was queueing, and none counted bytes. Checks from outside stopped the service with one token in six ways: 30 jobs of distinct
counts took every slot for minutes, unread answers took a node to 9.8 GB, lists decoded answers on the leader, repeats filled the disk,
silent connections used up the descriptors, and quotes were not admitted at all.

## The design

[The architecture](../docs/architecture.md#admission) states it. These were the choices. Those marked "on paper" were not built.

| Question | Option | Verdict |
|---|---|---|
| Memory that a slow reader holds cannot be taken back | A fair queue in front of one pool | On paper: whoever comes first holds all of it |
| | A fixed quota for each user | On paper: among 10,000 users it is either too small for one answer or no bound |
| | Hold no more than you leave free, as a switch shares its buffers | Kept. It needs no count of users, and always leaves room. One user alone gets only half. |
| Cores | Shortest scan first, whoever owns it (0.1.0) | A user gets as many shares as they have jobs |
| | Least time had, plus the next job's length up to 10 ms | Kept. Time is measured, so a wrong estimate cheats nobody. |
| Planning, whose length is unknown beforehand | Always take a core | On paper: a hand-over for 10 µs of work |
| | Take one after 2,500 steps, and offer it again as often | Kept |
| HTTP/2 | Bound its streams, windows and stalls one by one | On paper. It was switched off instead, so that a socket's deadline covers everything. |
| A charged job past its deadline | Drop it | Never: it pins old blocks and a seed. It starts again in the background, two heavy ones at a time. |

A scan's work is judged for 100,000 rows a day, because the real number is private. With ten times the rows, a job that is allowed can
pass its deadline, and is then finished in the background.

## What the benchmark showed

`bench/hostile` times 50 one-week jobs a second beside each misbehaviour. Every figure here is from a 32-core machine that other work
kept at a load average of 14 to 130, with 5 to 12 s for each case. The quiet p99 itself moved between 5 and 12 ms, so only large
differences mean anything.

| Seen | p99, ms | Cause as we read it | Change | p99 after |
|---|---|---|---|---|
| 600 clients sending tiny jobs | 51 | Half the slots is still a queue at the leader, where nobody can pass | A user's pace is a quarter while others have jobs (67cb5be) | 15 to 20 |
| 600 clients whose quotes are refused | 46 | Each is planned for under a slice, so none ever queued | A 400 counts as eight requests (67cb5be) | 10 to 16 |
| Exports | 44 | They are encoded outside the cores | Paced by the byte (67cb5be) | 11 |
| Reading or reusing answers of 10 to 40 MB | 91, 164 | Gigabytes of garbage a second, and unpacking outside the cores | Bytes count fourfold in company, and unpacking takes a core (5bf1def, 156d14e) | 10, 11 |
| Four users who leave answers unread | 96, 59, 54 | Replies were paced after they were made, so 40 were made at once | Paced before (40f4762) | 5.5 |

Our wrong guess was that fair queues would be enough. Work that is over before it could queue, and the garbage that it leaves, needed a
rate. A rate that always applied would have capped a lone benchmark, so it tightens only while somebody else has jobs.

Two other things were tried and undone. Shedding a standing queue after 50 ms, in every pool, turned 600 patient clients into 6,000
refusals a second, so it now applies only to jobs. Letting a request without `wait` queue for 2 s made recovery from an overload take 3 s.

The last whole run (40f4762) answered every steady job in all 27 cases, and no node passed 3,061 MiB. Against a quiet p99 of 5.0 ms,
14 cases were within three times and 13 were not, at 15 to 56 ms. Most of those 13 had been within three times in an earlier run,
so a quiet machine must decide them. A burst of 5,000 jobs a second from one user missed in every
run (26 to 141 ms), although all its own narrow jobs were answered within a second and none was refused.

On the standard mix at 3,000 jobs a second, the nodes' CPU for a job was within 6% before and after, which is that machine's noise: scans
are 63% of a profile, and admission's own functions did not show in it.

## On a quiet machine

At 8beecaa four cases missed, against a quiet p99 of 5.1 ms. We logged each slow sync, late timer and collection, and matched them with the
slow jobs. The trials are single runs and were not committed. The results are of d09089d, in three runs of 6 s.

| Case | p99 before, ms | What the slow jobs met | Change | After |
|---|---|---|---|---|
| `distinct-20` | 20 | Late timers, with 15 of 16 cores busy. Turns were fair, but Raft and the collector take none. | In company, half of the cores' time | 10 to 11 |
| `fresh-answers` | 21 | Syncs of up to 23 ms, and pauses of the collector | In company, 2 MiB stored a second and two large answers at a time | 9 to 10 |
| `waiting-jobs` | 22 | Slower commits behind 60 kB entries | The same | 8 to 11 |
| `quotes` | 15 | 3,500 reads a second, each an entry: nearly every charge was slow | In company, 200 reads a second | 6 to 8 |
| `no-body` | 69 | In a trace, most processors stuck for 20 ms at once while memory grew by 750 MB | Refuse at once, and keep 128 such connections | 46 to 53 |

Counting writes only afterwards gave 14 ms for `fresh-answers`: a batch of jobs passed before the first was counted. Company also lasted
only a second, so an analyst who asks now and then never had its protection. It now lasts a minute, which in the benchmark means that it
holds from a case's start. The price is that a heavy user gets half a node even if the others want little.

**`no-body` still misses.** Holding the connections gave 45 to 69 ms. Closing them turns the 18,000 clients into 17,000 new connections
a second, at 2.5 cores, and the slow jobs come in the first two seconds. Four accepting goroutines were worse than one, at 57 ms against 24
over 12 s. One client that opens such connections in turn (`no-body-in-turn`) costs the analyst under 1 ms. In one run of 5 s, `slow-bodies`
(34 ms) and `fresh-answers:4` (19 ms) missed too.

**Storage.** 16 GiB a day through each of three nodes fills 100 GB in a day or two. The allowance is now at most a sixteenth of the free
disk, which also bounds what a restart refills.

| Three rounds, in turn | 6258616 | d09089d |
|---|---|---|
| Mix at 2,500 a second: p50; p99, ms | 5.8 to 7.0; 35 to 43 | 4.8 to 8.3; 30 to 44 |
| Mix at 5,400: answered a second | 3,390 to 3,810 | 3,860 to 4,590 |
| Ledger alone at 18,000: p50; p99, ms | 11 to 13; 77 to 87 | 20 to 22; 155 to 322 |
| Ledger alone at 35,000: answered a second | 20,400 to 24,600 | 11,100 to 11,900 |

**The ledger alone is still slower, and we have not found why it falls so far under overload.** At 15,000 a second its nodes use only 7%
more processor time. The busiest analyst is far below their pace. A wide job now holds its extra slots while it waits for the ledger, since
it scans afterwards. A slot for each 128 days in place of 32 gave a p99 of 109 ms at 18,000, but cut the mix's peak from 4,200 to 3,300, so
width counts in full only while work waits for a core. These did not help at 35,000: next to no slots for width (13,900), shedding once the
whole pool's queue has stood for a second (6,500 to 13,900), and not yielding after a first turn on a core (12,300 and 13,600).

## Before: honest overload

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

### The ledger alone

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
