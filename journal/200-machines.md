# Two hundred machines

These runs are of 0.4.0 and its earlier builds. [Those of 0.6.0](the-target-under-a-real-cap.md) have a real cap and a vault.

## The questions

One machine has told [what it can](scans-at-scale.md). Its 200 processes share 32 cores, one disk and no network, so these need separate machines.

1. Do 5 billion rows load from 200 senders into nodes of 4 GiB, and does a node then hold at most 2 GB?
2. On that data, what is the p99 of the cohort mix at 50 jobs/s and of the standard mix at 1,000? Is any job refused at 100 cohort jobs/s? What does a real cap's delay cost?
3. On 60 million visits, is the standard mix as fast as in 0.3.0, and does a three-year count of patients take 300 ms?
4. [The four questions about failover](silent-and-slow.md#questions-for-separate-machines).

The aims are stated for 200 nodes, and 40 groups of 5 copies need that many, so no smaller cluster answers them.

## The machines

They have one core and 4 GiB each, in five zones, and run 40 shards of 5. One more machine of 8 cores sends the jobs over TLS. A round trip takes 2 ms, through tunnels that use the node's core, and processors differ by up to twofold.
Each figure is one run, and all ran on the same machines.

## 60 million visits

| The standard mix | 0.3.0 | ec0f7cd5 |
|---|---|---|
| Loading, and the wait until the cluster is healthy, s | 25; 15 | 39; 57 |
| 500 jobs/s, just after the load: p50; p99, ms | 50; 122 | 55; 240 |
| 2,000 jobs/s | 71; 163 | 106; 258, and then 160; 297 |
| 6,000 offered for 6 or 8 s | All answered, at 196; 341 | 5,002 a second, at 1,407; 5,054. 13 jobs were refused. |
| A three-year count of patients, ms | 3,542 and 4,287 | A median of 280, and 607 at most, of 27 |

In the first run at 2,000 jobs/s, 95.3% of 12 million intervals held the exact value. **The standard mix had become slower than in 0.3.0,** which no run on one machine had shown. An ordinary node was 15% busy.

### Relays, the hub and reserves

Each variant is ec0f7cd5 with one of them switched off, on the same data after a restart of all nodes.

| Without | 2,000 jobs/s: p50; p99, ms | 6,000 offered: answered a second; refused |
|---|---|---|
| Nothing, before the restarts | 106; 258, and 160; 297 | 5,002; 0.03% |
| Relays | 4,948, and 23% were refused | 839; 27% |
| The hub | 162; 248 | 3,397; 16% |
| Reserves | 143; 261 | 3,914; 0.9% |

Relays are needed. Without them the hot shard also changed its leader about every five seconds. The hub and reserves gain nothing at 2,000 jobs/s, and seem to gain at the peak.
That comparison is weak: the hot shard's usual leader was still catching up in those two runs, and the control after a restart was lost to a mistake in my schedule.

### A zone loses power

The hot leader's zone was cut off and lost its unsynced writes at 2,000 jobs/s. It was started again 27 seconds later.

| | 0.3.0, on other such machines | ec0f7cd5 |
|---|---|---|
| Refused | 3% | None of 150,504 |
| The slowest job at the cut; at the return | 10.6 s | 2.98 s; 2.36 s |

The audit passed with all those answers. Five nodes did not start again, because my script had not synced their configuration.

### The second run

[The hot leader's cache of reuse keys](hot-leader-regression.md) was the cause. These are the same machines, but for two that were replaced.

| The standard mix | 0.3.0 | d1ec8502 |
|---|---|---|
| Loading, and the wait until healthy, s | 25; 15 | 22; 14 |
| 500 jobs/s, just after the load | 50; 122 | 57; 222 |
| 2,000 jobs/s | 71; 163 | 75; 179 |
| 6,000 offered | 196; 341 | 198; 304 |
| A three-year count of patients, ms | 3,542 and 4,287 | A median of 259, and 457 at most, of 10 |

So it is level at the peak, and a tenth worse at 2,000 jobs/s. The power cut was not repeated after the later fixes to the client and to leases.

## Five billion rows

### The first load stalled

Each of the 200 nodes also made and sent one part, in three loads (6c39509d). Commits took 1.3 s at first, 3.5 s by the 340th, and then about 20 s. I gave up after 19 minutes and some 350 of 600 loads. Two machines were lost, probably for want of memory.
One node had 915 MB of kept days in its heap. Reading the code gave two causes, and I did not tell them apart on the machines.

- Every keeper tries a large load, and the fastest one's reply commits it. A slower keeper gathered trials without end, each with its own state. A bucket now tries one large load at a time, and skips one that is committed.
- If the keeper of the queue was silent for 3 s, every waiting load counted as the first. They now all ask the next node.

The second attempt (6cdafd0a) had those fixes, a cheaper [admission of a part](speed-of-loads.md), and 20 parts from separate machines of four cores. **So 200 parts at once have not been shown to work.**

| | Under a huge cap | Under a real cap, at 8998b5fb |
|---|---|---|
| Loading 5.02 billion rows | 5 minutes, and healthy 72 s later | 5 minutes 20 s |
| A node's data | 2.16 to 2.23 GB, of which about 0.7 are indexes | |
| A node's peak memory, with a limit of 3,300 MiB | 2.3 to 3.1 GB | Three machines were lost during the load or just after it. |

A machine is lost if it runs out of memory or if its provider takes it back, and its log goes with it. So I can't say which it was. Nor did I try the default limit.

### Jobs

| Under a huge cap, for 60 s | p50, ms | p99, ms | Refused |
|---|---|---|---|
| The cohort mix at 50 jobs/s | 115 | 1,389 | None |
| At 100 | 834 | 54,748 | None |
| The standard mix on `visits` at 1,000 | 76 | 428 | None |

Four hundred sampled answers were checked against the rows, made again. None was wrong, and 96.2% of their 33,408 intervals held the exact value.
Over these runs the median node used 68 s of its core, the busiest 133, and one in ten under 40. So the tail at 100 jobs/s is probably the busiest nodes', and better routing is the first thing to try.

| Under (10, 10⁻⁷), with three nodes down | p50, ms | p99, ms | Answered |
|---|---|---|---|
| The cohort mix at 10 jobs/s, at ρ = 10⁻⁶ | 1,741 | 21,817 | All 304 |
| The standard mix at 100, at ρ = 2 × 10⁻⁷ | 1,511 | 7,576 | All 497 |
| At 200 | 25,829 | | 66% |
| At 1,000 | | | 8% |
| The cohort mix at 50 | | | 15% |

Each run followed the last at once, so the later ones also met its backlog. A client gave up after 30 s.
**Under a real cap this cluster serves about a tenth of its target.** I had calculated 35 cohort jobs a second, before the prices of time were raised. Every one of a job's 40 groups spins through the whole delay, so the delay's cost grows with the cluster.
I took no profile of these runs. It is the largest gap that is left.

## The release's run

### The questions

One group on one machine has since led to [convoys](convoys.md), [offers of long scans](scan-routing.md#few-jobs-each-of-them-long) and less memory in loads. Whether 40 groups gain as much needs the same 200 machines.

1. Do 5 billion rows load in 200 parts, under the default limit on memory, with no machine lost?
2. What rates and p99s do the two mixes now reach there, under a real cap and under a huge one?
3. On 60 million visits, what are the p99 at 2,000 jobs/s and the slowest job in a zone's power cut, after the last fixes?

### These machines

They were other machines than before, and worse. One loop took from 219 to 1,255 ms on them, with a median of 364. The host kept the median core waiting for a sixth as long as it worked.
I ran no earlier build on them. **So where a figure below is worse than one above, I can't say whether the machines or the code are to blame.**
The large runs are of daaec340, and those on 60 million visits of f3f99fa5. Question 1 was changed to 20 parts, because [200 needed nearly all of these disks](memory-in-loads.md).

### Loads

Both loads of 5 billion rows took 7 minutes 20 s under the default limit on memory, and no part needed a second try. Nodes peaked at 2.2 to 3.1 GB in the first cluster's life, and at up to 3.4 in the second's.
One machine was lost just after the second load. Later the 32 GiB sender was lost too, and a node with only its part of 60 million visits. So machines here also go for reasons other than memory, which I had suspected first.

The lost node's rows all went to one other node, which then held 4.1 GB.

### Under a real cap

| Jobs a second | Before: p50; p99, ms | With convoys and the weighed index |
|---|---|---|
| The cohort mix at 10 | 1,741; 21,817 | 472; 1,826 |
| At 25 | | 2,055; 11,811 |
| At 50 | 15% answered | 89% answered, of a run of 12 s |
| The standard mix at 100 | 1,511; 7,576 | 183; 730, and 245; 1,128 |
| At 200 | 66% answered | 341; 1,489 |
| At 300 | | 1,096; 8,778 |

At 200 jobs/s, delays were still 83% of three nodes' profiles. Only a smaller shift would change that much.

### Under a huge cap

| In order | p50; p99, ms |
|---|---|
| The standard mix at 1,000, cold | 304; 16,661, and 16 jobs got 429 |
| The cohort mix at 50, for 60 s | 266; 4,085 |
| The standard mix at 1,000, for 60 s | 190; 1,035 |
| The cohort mix at 100, with a wait of 30 s | 57% answered |
| At 50, while the lost node's rows were copied | 429, and 96% answered |
| The standard mix at 1,000 | 138; 1,566 |
| Trace A, of 47 cohort jobs a second | 198; 2,918 |
| After a restart **without offers**: A; trace B, of 74 a second | 226; 1,804, and 691; 20,032 |
| After a restart **with offers**: A; B | 185; 993, and 229; 1,928 |
| The standard mix at 1,000 | 153; 821 |
| The cohort mix at 100, with a wait of 60 s | 88% answered |

I first suspected the offers of the worse tail, and the pair of restarts cleared them. Why a restart helped trace A so much is not known.
Of 490 sampled answers under both caps none was wrong, and 95.4% of 33,553 intervals held the exact value.

### 60 million visits again

| The standard mix | p50; p99, ms | The sender's time that its host took away |
|---|---|---|
| 2,000 jobs/s | 82; 258, and 90; 273 | Not read |
| 6,000 | 23,606; 32,348, and 11,964; 14,454 | 58% in the second |
| 2,000, from a new sender | 99; 746 | 27% |
| 6,000, from that one | 241; 569 | 9% |

Twelve three-year counts of patients had a median of 361 ms. The first run checked 6.5 million values, and none was wrong.

In the power cut, a node of a second zone was already down. Of 129,276 jobs, 159 got 429, the p99 was 3.9 s, and the slowest took 28.6 s. That is about the length of the outage, so some jobs probably needed both that node and the zone.
I did not find out which, and it is worse than the earlier cut in every figure. The audit passed with all those answers.

On a build before release 0.1, the p50 at 2,000 jobs/s was 55 ms with 40 shards and 39 with one, and the peaks were 5,700 and 4,800.
