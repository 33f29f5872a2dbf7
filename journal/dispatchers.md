# One dispatcher for each group's long scans

## The problem

Before each long scan, its caller [asked all five holders](scan-routing.md#asking-all-holders-first) how busy they were. On 200 machines that made 480 messages for a cohort job, on machines where each packet is dear.
The answers were also poor. Jobs that asked together chose the same holder, and the first idle holder to answer got the scan, however slow its machine. A job ends with the last of 40 scans, so nearly every job met both.

## The design

All long scans of a group go to one of its holders, the *dispatcher*, which runs each itself or passes it to a partner. It is the first in the group's ranking that is up and not spared, so nodes agree on it without talking.

- The dispatcher counts the scans that it has given each holder, and every reply says how many others that holder has, and its slowness. So it needs no question to find the least (1 + 2*n*) × slowness.
- A holder that has said nothing for 150 ms is asked before it gets a scan, but an idle partner gets one unasked for a second. A dispatcher is asked if it has not been heard for 250 ms. So one that has died draws scans for that long, and not until it is found silent.
- While a job is charged, its node already puts that question, by the ways that the scan will take. It names no query.
- A holder that was taken for idle still declines if it is not. One that lacks the slabs, or is stopping, turns the scan away unread. The dispatcher then tries the next.
- A caller that has no dispatcher chooses by the same code, and then mostly has to ask everybody, as before. That is so during an upgrade, for a repeat, for a result of over 1 MiB, and where nodes hold several groups each.

Nothing rests on there being one dispatcher. If nodes disagree, each dispatcher sees the other's scans in the replies.

## Why this tells nothing unpaid of the rows

1. **A pass still reads a bucket at most once.** The dispatcher has a bucket in one call at a time. It makes another only after a reply which says that no row was read. After any other failure it reports the bucket as skipped and perhaps read, and the job's node begins [a new pass](repeated-scans.md).
2. **A caller that loses its dispatcher** counts the bucket as read, as for any lost call. A holder may then still be scanning it, under the earlier pass's share of the price. That was so behind a lost relay too. A caller chooses for itself within a pass only if it has sent the dispatcher no scan, or got such a reply from it.
3. **The choice follows from paid times.** Its inputs are when scans were sent, when their replies came, and the counts and slowness of [the earlier argument](scan-routing.md#few-jobs-each-of-them-long). A reply leaves after its scan's delay. The count in it covers each other scan until after that one's delay.
4. **No row is read before the charge,** since a question to a holder starts no scan, and nothing else is sent earlier than it was.
5. **Every holder returns the same exact result.** The dispatcher passes its bytes on, and their number follows from the query.

## A cold holder passes the scan on

On 200 machines at 50 jobs a second, 5% to 15% of the plain scans that had their core to themselves still waited, mostly for 40 to 100 ms. A job has 40 scans, so most plain jobs met such a one.
Each holder [waits out an allowance](waiting-for-cold-work.md) the first time that it needs a column, though a partner may have that in memory.

**The rule.** A holder that finds a long scan cold turns it away, and does the cold work by itself, so that it is warm for the next. The dispatcher chooses again, and counts a cold holder as having 1.5 more scans. One that is chosen twice, or after two cold ones, waits as before.

1. **The holder has read no row.** What is cold is found before the first, and a scan that has built a running total is not turned away. So the next holder may use the same jitter.
2. **That it is cold is public,** by the first point of that argument. The reply leaves where the wait would have begun.
3. **The work keeps its allowance,** and its columns count as warm only after that. A node does such work for two scans at once, and keeps the place until the allowance has ended. A third is turned away with none.
4. Only a charged job causes the work, as before.

A second reading of both arguments found no way to read a bucket twice in one pass: a request with several batches is never turned away as cold.

## Most plain scans had never been offered

The first run on real machines showed plain scans that began 2 to 4 ms after their job's charge, and so had passed no dispatcher. Whether a scan is long was estimated from its bucket's manifest, and a node that lacked it took the scan for short.
On a large cluster a node lacks most manifests. So in 0.6.0 too, most plain scans went blindly to a favourite holder. Only a program's estimate needs the manifest, and a plain scan is now judged without it.

## Options, in a model

A model had 200 cores in 40 groups, whose speeds were log-normal with σ = 0.2. Its scans had the lengths of 490 real ones on 60 million rows, times 2.6, and those varied by a fifth between groups. A message took 1.2 ms, and 0.15 ms of the core at each end.
It had no cold columns and no faults. Each figure is one run of 40 s, for a job's scans alone.

| Median; p99, in ms | 5 jobs/s | 50 | 80 | 95 | Messages a job, at 50 |
|---|---|---|---|---|---|
| All holders are asked | 71; 375 | 84; 404 | 140; 1,417 | 927; 12,018 | 487 |
| **Dispatchers** (kept) | 43; 268 | 53; 319 | 64; 471 | 79; 844 | 141 |
| And no relays | 45; 254 | 54; 322 | 65; 462 | 80; 823 | 141 |
| And the choice knows each scan's length | 44; 302 | 54; 301 | 68; 452 | 83; 849 | 141 |
| And a core finishes the scan that is nearest its end, up to 100 ms ahead | 43; 268 | 53; 315 | 60; 535 | 67; 910 | 141 |
| And a core serves the oldest job first | 43; 268 | 56; 317 | 97; 443 | 157; 597 | 141 |
| And a long scan in lanes is divided among idle holders | 44; 162 | 53; 322 | 64; 467 | 78; 818 | 152 |

At 5 jobs a second the gain is that of choosing the fastest machine. The model's dispatchers ask no questions, so real ones take some more messages.

**Dividing a scan was not built.** It gains only while most holders are idle, since each part needs its own compilation and delay. It would also need all holders to seat each patient in the same slab, which derived and foreseen slabs don't promise.

## Measured

On 200 machines, each figure is one run, in ms. The later build has the dispatchers and the rule for cold holders, **but also faster circuits and a faster ledger,** so only the time on the way is surely their gain. Both have [scans that offer their processor](cores-for-scans.md#a-scan-offers-its-processor-to-the-kernel).

| | a5d23959 | 5059dcf8 |
|---|---|---|
| At 50 jobs/s: a scan on its way, median | 17 | 10 |
| Half of the scans have ended; the last has | 44; 101 | 30; 76 |
| At the peak: a scan on its way | 33 | 14 |
| Jobs a second | 104 | 131 |
| Machines' idle time then | 20% | 14% |

By themselves, dispatchers ran on one machine, as 25 processes with a core each, in five groups of five. They had 60 million rows, the real cap, no vault and 350 jobs a second, which was about the peak. These are three runs in turn, of which the host disturbed the first.

| The second replay of each run | Asking all holders | Dispatchers |
|---|---|---|
| A node's packets for each job, in and out | 5.6; 7.4; 7.5 | 4.1; 3.9; 4.3 |
| Jobs answered a second | 216; 349; 346 | 287; 318; 349 |
| The median wait, ms | 1,928; 78; 55 | 777; 234; 107 |
| The same in the first replay, on cold nodes | 1,227; 310; 279 | 1,450; 57; 303 |

So packets nearly halve, but **waits show no gain there,** and the warm ones may be longer. On loopback a question is cheap and its answer fresh, and all cores are equally fast.
Three changes were not measured by themselves: the rule for cold holders, the questions during the charge, and the dispatch of all long plain scans.

## What it costs

- A scan and its result pass one more node, for four of five scans.
- All of a group's long scans that are under way are repeated if its dispatcher dies, and not a fifth of them. So are those of the next 250 ms.
- A cold holder may read columns that it is never asked for again.

## What stands in the way

| In the way | The measurement | What would help |
|---|---|---|
| One group of slow machines sets the peak. | Its holders took 0.9 to 3.3 times the usual time and were 1% idle, while the mean group was 14% idle. | Groups that share work, which needs a second bucket on each node |
| The last scan of a job works longer than its median one. | 1.7 times for the typical job in lanes, and 3.6 for one in ten. Making marks is a third of the circuits' time. | Sending a filter to the holder that has its mark. By a rough calculation that saves only 3% of a node's time. |
| The tunnel and system calls take a fifth of a core. | That did not fall with the scans' messages, at a quarter more jobs. | Fewer messages in the ledger |
| Slow machines are slow mostly in lanes. | The slowest tenth took 1.86 times as long there, and 1.25 for plain scans. | Giving them the plain scans, which are only an eighth of the work |
