# Where the time of a job goes

## The questions for separate machines

A cohort job on 200 machines takes about 250 ms, its slowest 1% take a second, and 100 jobs a second overload a cluster that is a third idle. One machine can't show why, since it has no slow machines and no network, and its nodes share one cache.

1. How much of a job's time is the ledger on 40 shards, and how much the scans of 40 groups? How long is the tail of each?
2. What do the machines do meanwhile, and why is the last one last?
3. What changes at the peak, and at twice the peak?

## The method

The job is the cohort mix on [the target's cluster](../docs/performance.md#many-machines): 200 one-core machines, 40 shards, 40 bucket groups and 5 billion rows, under the real cap with a vault.
With `log_level: DEBUG`, nodes log each job's steps, each shard's vote and each group's scan. `bench/timeline watch` adds each machine's counters once a second, and `bench/timeline report` joins them.
The logging was on in every run here. Clocks are aligned from the scans themselves, which is good to a few milliseconds. Each row is one run of 20 to 40 seconds.

## The limit

| Part | How it is counted | ms |
|---|---|---|
| One group's scan | A job of the mix has 6.7 million gates on 60 million rows (`bench/lanes`), so 14 million on a group's 125 million. [A gate takes at least 0.33 ns](circuits.md#the-limits). If all its marks are kept, it reads 59 MB of planes, and with none 187. That takes 2.4 to 7.5 ms at the 25 GB/s that these cores read, and can overlap. Plain scans add about 0.5. | 5 |
| The vault | Two writes in turn, for the holds and for the charge. This vault takes 13 ms for one. | 26 |
| Messages | Four round trips of 2 ms: to the node, the home, the other shards and the holders | 8 |
| **A job** | | **39** |

Five holders at 5 ms a scan would serve **1,000 jobs a second.** That limit takes today's circuits as given, and leaves out the delay that privacy needs.

## The first table

This is 9656c0e8 with the logging added. Times are in ms, as the median and then the 99th percentile. The parts of a phase are counted from its start.

| | 5 jobs/s | 50 jobs/s | Offered 100, delivered 43 |
|---|---|---|---|
| **The whole job,** at its node | 223; 950 | 358; 1,448 | 11,956; 35,992 |
| Planning | 6; 396 | 5; 306 | 6; 6,563 |
| **The ledger** | 79; 172 | 152; 418 | 193; 487 |
| Half of the shards have voted | 29; 64 | 51; 126 | 68; 133 |
| 90% have | 42; 78 | 84; 187 | 102; 231 |
| The last has | 55; 147 | 110; 375 | 131; 434 |
| **Scans and noise** | 120; 786 | 179; 1,184 | 11,171; 35,826 |
| Half of the machines have ended | 37; 352 | 57; 322 | 223; 2,504 |
| 90% have | 64; 451 | 108; 580 | 2,588; 26,655 |
| The last has | 118; 785 | 170; 1,166 | 10,977; 35,767 |
| **A scan among the first 90%,** mean: on its way | 11 | 20 | 63 |
| Compiling, with its waits for the core | 2 | 2 | 98 |
| Waiting for the core, or for a cold column | 19 | 17 | 584 |
| Working, with its delay | 34 | 35 | 43 |
| **Why the last was last,** mean: it began later | 6 | 21 | 8 |
| It waited for its core, also to compile | 44 | 104 | 12,575 |
| Its machine is slower | 9 | 6 | 8 |
| Its delay or its reads were longer | 47 | 49 | 23 |
| **A machine's time,** mean %: the node computing | 7 | 35 | 32 |
| The node in system calls, to send and to read | 3 | 8 | 7 |
| The network's tunnel, and other processes | 7 | 12 | 12 |
| Taken by the host | 6 | 6 | 7 |
| Waiting for the disk | 0.4 | 0.7 | 0.2 |
| Idle, with nothing to do | 77 | 38 | 42 |

At 50 a second, profiles of eight nodes gave circuits 47% of a node's time, reads from files 13%, delays 12%, the ledger 7%, plain scans 5% and compiling 4%.
Machines took 0.8 to 2.6 times as long as the median one for the same scan, and the host took up to 47% of one.

**So the overload was all tail.** Half of the scans ended in 0.2 s while the last took 11, and machines were 42% idle. Six of the 200 had the last scan of over half of all jobs.
I had blamed slow machines. They explain only 8 ms of a scan, but a little slowness in a group that gets as many scans as any other makes a queue without end.
The table also showed a bug that no profile could: a scan that waited to compile counted that wait as its length, and so sank further in a queue that serves short work first.

## What each change gained

All ran on the same machines and rows, each after a restart and a warm-up.

| Build | Change | At 50 jobs/s: median; p99, ms | Delivered of 100 jobs/s | Idle then |
|---|---|---|---|---|
| 9656c0e8 | | 363; 1,450 | 43 | 42% |
| a1b88275 | [The holder that will end soonest](scan-routing.md), and [one window for the cluster](cluster-window.md) | **409; 1,850** | 73 | 28% |
| 0ab1694c | More memory for slabs, and [marks of filters](marks.md). Reads from files fell from 13% to 1.5%. | 281; 906 | 90 | 24% |
| e0f51a03 | The first idle holder gets a scan at once, and compiling keeps its place | 280; 971 | 91 | 23% |

The second row made light load worse, since each scan first waited for the slowest of five replies, and jobs that asked together chose the same holder.
In the third row's warm-up, the replay's check of spend failed. I had just unlocked budget, so 524 jobs that an earlier replay had left waiting were charged meanwhile. The audit of all 36,630 jobs passed.

## A zone's loss

**The first try stopped most jobs for 30 seconds.** The zone's power was cut while one of its leaders had sent a write's headers to the vault, but not its body. MinIO locks the file at the headers, so the shard's next leader could not read its record.
The logs showed one shard's vault outage, which ended as the dead connection did. On one machine, half a conditional write blocked a read for 29 s. Go sends headers ahead unless it knows that the body is in memory, so a write of up to 64 kB now leaves in one piece.
That narrows the gap to one burst of packets, and does not close it. A vault of three stores goes on if only one is locked.

A thousand jobs had queued in the ledger by then, and were all charged at once, past the new window. New jobs waited up to 60 s behind them. Such jobs now take a place before they scan.

The second try was void, since a replay with `--wait` never leaves a dead node. In the third, of e0f51a03 at 59 jobs a second, all 4,102 jobs were answered. The slowest took 4.0 s at the cut, and 2.2 s at the return.
Elections took 1.2 s of the first. The jobs that they held up then began together, and their scans took up to 2.4 s.
