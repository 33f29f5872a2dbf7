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

## The release

The questions for a second cluster, after the last changes: does the wider window give 100 jobs a second, and what do twice the peak of cohort jobs and of small jobs cost? Are the answers right?

This cluster ran 3fd93616. **It had slower processors,** Zen 4, whose cores read 18 GB/s. The same scans took 50 ms where they had taken 30. I put that down to the processors, but did not run the earlier build there to prove it.

| Median; p99, in ms | First cluster, e0f51a03, 50 jobs/s | Second, 5 jobs/s | 50 jobs/s | Offered 100, delivered 61 |
|---|---|---|---|---|
| **The whole job,** against a limit of 39 | 272; 983 | 289; 1,319 | 493; 1,660 | 2,807; 59,345 |
| Planning, and being held back | 7; 269 | 9; 226 | 9; 339 | 411; 58,028 |
| **The ledger** | 109; 331 | 98; 242 | 184; 489 | 221; 1,121 |
| Half of the shards have voted | 39; 97 | 33; 57 | 63; 198 | 67; 208 |
| 90% have | 60; 123 | 52; 96 | 92; 248 | 105; 260 |
| The last has | 79; 313 | 69; 212 | 123; 456 | 152; 951 |
| **Scans and noise** | 138; 677 | 155; 1,124 | 277; 1,380 | 755; 8,546 |
| Half of the machines have ended | 55; 298 | 61; 292 | 93; 497 | 139; 1,288 |
| 90% have | 90; 503 | 98; 410 | 170; 881 | 322; 2,766 |
| The last has | 131; 630 | 143; 1,128 | 268; 1,363 | 745; 8,282 |
| **A scan among the first 90%,** mean: on its way | 21 | 21 | 36 | 67 |
| Compiling, or waiting for the core | 18 | 6 | 35 | 108 |
| Working, with its delay | 30 | 50 | 51 | 52 |
| **Why the last was last,** mean: it began later | 9 | 5 | 13 | 3 |
| It waited for its core, also to compile | 66 | 33 | 175 | 1,074 |
| Its machine is slower | 7 | 23 | 12 | 13 |
| Its delay or its reads were longer | 20 | 63 | 35 | 15 |
| **A machine's time,** mean %: the node computing | 31 | 9 | 45 | 49 |
| The node in system calls | 5 | 2 | 5 | 5 |
| The tunnel, and other processes | 12 | 8 | 14 | 15 |
| Taken by the host | 4 | 9 | 8 | 10 |
| Waiting for the disk | 0.6 | 0.4 | 0.4 | 0.3 |
| Idle | 47 | 71 | 29 | 21 |

The column at 50 jobs a second is the best of three runs. In the worst, jobs stalled for about 10 s, which I did not trace.

- **The slowest group sets the peak.** All groups got the same scans, and spent 239 to 373 core-seconds on them. The same five node numbers were among the last in both clusters, which suggests more work and not slower machines. I did not find what work.
- **Losing a zone at 45 jobs a second overloaded it.** One group's four remaining holders had the last scan of two thirds of all jobs. So three quarters of the peak leaves too little for a fifth of the machines to go.
- **Twice the peak is not survived well.** Offered 200, it delivered 44. Plain scans, which are 29% of the mix, pass the cluster's window, and are probably the cause. Of 6,061 jobs, 951 got 503 and 3,757 got 429.
- **Small jobs fell over at 6,000 a second.** Four machines sent them. About 42,000 were answered, ever later, and then only a tenth, even at 1,000 a second. The rest got no reply within 30 s. A tenth is about the part whose home is not the newest shard.
  I gave the machines back without their logs. The hot leader, its debug logging and the senders are all possible causes. The budget is not, since one machine answered 74,000 such jobs from one cap. Ten nodes on one machine, offered 8,000 a second for 10 s, refused half with 429 and had a p99 of 73 ms two seconds later.

## What stands in the way

On the better cluster a job takes 7 times its limit, and the peak is an eleventh of it. The aim of twice the limit is far off.

| In the way | The measurement | What would help |
|---|---|---|
| A scan works for 30 ms, against 5. | Circuits are half of that. Delays are 18% of a node's time, and the tunnel and the host take a fifth of the core while it runs. | One pass for several jobs, and slabs of recent years: see [marks](marks.md#not-built) |
| A job waits for the last of 40 shards. | The ledger takes 109 ms, against 30. Half have voted after 39 ms and the last after 79. Each job causes about 30 writes to the vault. | One shard, which is the default |
| It then waits for the last of 40 scans. | Half end after 55 ms, and the last after 131, mostly since it met another scan. | A second copy of a late scan, which [its price does not cover](repeated-scans.md) |
| A scan is 21 ms on its way. | It passes a relay and an offer, on cores that are scanning. | Two cores for each node |
| Groups can't share work. | Machines are 21% to 23% idle at the peak. | Several smaller buckets on each node, with different partners |

## Release 0.7.0

A third cluster ran 1f7192b3 and 90b61994 in turn, with 40 shards. [Its page](the-target-in-0.7.0.md) has the builds between them. Each column covers 7 to 20 s of one run. The limit is still 39 ms, and 1,000 jobs a second.

| Median; p99, in ms | 0.6.0, 50 jobs/s | 0.7.0 | 0.6.0, 103 of 120 offered | 0.7.0, peak of 131 |
|---|---|---|---|---|
| **The whole job** | 244; 964 | 207; 424 | 757; 6,835 | 531; 3,483 |
| Planning, and being held back | 6; 190 | 5; 29 | 73; 4,937 | 11; 1,785 |
| **The ledger** | 88; 367 | 110; 274 | 134; 266 | 160; 403 |
| Half of the shards have voted | 31; 59 | 31; 61 | 46; 95 | 52; 93 |
| 90% have | 44; 140 | 64; 191 | 65; 131 | 82; 175 |
| The last has | 58; 334 | 86; 249 | 83; 196 | 100; 247 |
| A write to the vault | 10; 46 | 13; 74 | 10; 31 | 14; 61 |
| **Scans and noise** | 116; 683 | 73; 261 | 408; 5,589 | 299; 2,151 |
| Half of the machines have ended | 49; 290 | 26; 104 | 76; 348 | 52; 430 |
| 90% have | 77; 539 | 47; 152 | 151; 801 | 111; 745 |
| The last has | 110; 682 | 75; 251 | 384; 5,559 | 271; 2,052 |
| **A scan among the first 90%,** median: on its way | 18 | 7 | 32 | 10 |
| Compiling, or waiting for the core | 4 | 3 | 18 | 23 |
| Working, with its delay (mean) | 28 | 20 | 28 | 22 |
| **Why the last was last,** mean: it began later | 7 | 28 | 7 | 18 |
| It waited for its core, also to compile | 62 | 18 | 606 | 338 |
| Its machine is slower | 7 | 5 | 10 | 3 |
| Its delay or its reads were longer | 18 | 12 | 8 | 6 |
| **A machine's time,** mean %: the node computing | 30 | 25 | 54 | 59 |
| The node in system calls | 5 | 5 | 6 | 7 |
| The tunnel, and other processes | 11 | 11 | 15 | 14 |
| Taken by the host | 3 | 5 | 6 | 7 |
| Waiting for the disk | 0.6 | 0.8 | 0.4 | 0.4 |
| Idle | 51 | 54 | 19 | 13 |

A job now takes 5 times its limit with 40 shards, and 3 times with one. The peaks are an eighth and a sixth of theirs.

| In the way now | The measurement | What would help |
|---|---|---|
| The ledger is half of a job's time, and **did not get faster.** | It waits for the slowest of 39 writes, and then one more. The vault's writes were slower in the later runs, for a reason that I did not find. | One shard, which takes the median from 207 to 111 ms |
| The slowest group sets the peak. | It is never idle, and the mean machine is 13% idle. | Moving leaders by measured load |
| A scan works for 20 ms, against 5. | At 8ce9aea7, jobs' circuits were 37% of a node, making marks 24% and delays 16%. [Marks wait for memory](shorter-scans.md). | Nothing that was tried |
| Messages take a fifth of each core. | There are still 2,500 commits and 1,800 writes a second at the peak. | Longer gaps between rounds gained nothing. |
