# Sending scans to holders that have room

## The problem

On 200 one-core machines, wide jobs were the first to fall behind. A node always asked its favourite holder unless it had two calls
open there, though machines differ twofold. A call that took four times the usual time was hedged, which added work when nodes were
slow, and scanned twice for one charge.

## Options

These were weighed on paper, at 20,000 jobs a second, where a job has about 8 ms of the cluster's cores and a call takes 220 µs.

| Option | Verdict |
|---|---|
| A busy holder refuses, and the asker tries another | In an overload every call is made several times. |
| Choose between two random holders, by their last report | A pair of nodes talks about once a second, so the report is stale, and every node needs 200 connections. |
| **Keep to a few holders, and measure the wait** (kept) | A reply says how long its holder worked, and the rest of the call was waiting. The favourite is heard from many times a second. |
| Fewer stripes, or 92 days on every node | They save 140 µs and 60 µs a job, and move stored data. |
| Keep totals on the node that asks | Wide counts would need no call. But each node would fetch each total once, which at a low rate is most of its wide jobs. |

Without hedges a block is in one call at a time, so replies cannot overlap, and the code that sorted that out is gone. The price is that
a job which meets a paused holder waits until the transport calls it silent, where a hedge took 10 ms.

## Measured

Fifty nodes and 40 shards of 5 replicas, as processes on 16 cores of a busy machine, with 2 million rows. Every answer was checked.

| Workload | Calls a job | Calls repeated | p99 for a week; three years |
|---|---|---|---|
| Standard mix, 500 jobs/s | 1.67 | 0 | 40 ms; 77 ms |
| The same, after 150 nightly appends of three days | 1.66 | 0 | 54 ms; 113 ms |
| Varied queries, 300 jobs/s | 1.25 | 0 | 50 ms; 286 ms |

Those nodes were all equally fast, so this does not show what the choice of holder gains.

## Few jobs, each of them long

The choice above was made for 100 jobs a second on each node. [The cohort mix on 200 machines](200-machines.md#jobs) gives a node one job in two seconds, and its p99 at 100 jobs/s was 55 s. Two things went wrong.

- A node had forgotten every wait before its next job. So it always asked its favourite, however long that holder's queue was.
- The 40 shards' leaders were spared, and used half the processor time of the rest. Everybody whose favourite was spared asked the next in rank, which so got a double share.

**The rules.** Nodes with the same favourite now differ in their second choice. And a long scan is first offered: a holder whose cores all have scans declines, and says how many it has for each core.
The caller offers it to up to four holders in turn, and if all decline it sends the scan to the one with fewest. A scan is long if its estimate is many times a call's cost, so offers add little to an overload.

**Why this tells nothing unpaid of the rows.**

1. A holder declines before it reads the question, so it has touched no row. A bucket is still in one call at a time, and is scanned once for a charge.
2. Whether a scan is long follows from the query, the size class and the noisy bound on patients' numbers. A scan's place in the queue for a core follows from the same estimate.
3. A scan counts as under way from before its first row until after its delay. So the count follows from when scans arrive and when they end. A job pays for the end of each core's work as if everybody saw it, since another request can tell when a core falls idle.
   The choice of a holder is thus computed from paid times. No measured speed and no progress within a scan enters it.
4. Every holder returns the same exact result, so the answer doesn't depend on the choice.

The argument held on a second reading, also for scans that share a delay.

### What each rule gains

I ran 200 real stores of one core in virtual time, in 40 groups of 5, with round trips of 2 to 5 ms. Each job came to a random node. A scan held its core for a modelled time, which was log-normal with a mean of 30 ms, times a
factor for its node of 2/3 to 4/3. Each figure is one run of 30 s, and every scan counted as long.

| p50; p99 in ms | As before | Second choices differ | And offers | Calls a job with offers, against 39 |
|---|---|---|---|---|
| 50 jobs/s | 42; 619 | 42; 631 | 37; 337 | 56 |
| 100 | 103; 2,930 | 101; 2,880 | 56; 563 | 97 |
| 50, with one holder of each group spared | 73; 1,833 | 51; 862 | 42; 350 | 64 |
| 100, likewise | 2,692; 24,755 | 303; 6,171 | 82; 1,138 | 131 |

The last two rows begin much as the machines did, which had 115; 1,389 and 834; 54,748. The model charges a call no processor time, so it flatters offers: at 220 µs each, 92 more calls would add 2% to a job.
It says nothing of the standard mix, most of whose scans are short. Those gain only from the second choices.

On 15 real processes, in five groups of three, the cohort mix then ran at 300 jobs/s for 10 s on 100,000 patients. One node ran a third of the time, and another was killed. All 2,997 jobs were answered, and none of 100 sampled answers was wrong.

## Asking all holders first

On 200 machines, [offers in turn](the-target-under-a-real-cap.md#the-second-run) left about 20 nodes with queues of hundreds. A spared holder took a scan only while it had none, and a slow one was never offered any.
Five offers in turn also took 62 ms at 100 jobs a second. And an offer to a node that has just died may have read rows, so it cost a timeout and [a delay 6.4 times as long](repeated-scans.md).

**The rule.** Before a long scan, the caller asks all of its holders at once for their scans for each core, *n*, and their *slowness*. The question starts no scan.

- The first to say that it is idle gets the scan, unless it is spared. It declines if another scan has come meanwhile.
- Otherwise the others have 40 ms to answer, and the least (1 + 2*n*) × slowness wins. A spared or slow holder counts 0.75 scans more.
- A holder that lacks the slabs, or that has just restarted, comes last. One that says nothing is left out.

**Why this tells nothing more.** The counts are those of the argument above. A node's slowness is the time that its last 32 or so scans in lanes took, over their estimates. The work of such a scan follows from no row, and its time is
counted together with its delay. Whether a holder has a job's slabs showed in its reply before. The argument held on a second reading, of the first version of this rule.

**Wrong guesses.**

| Guess | What was seen |
|---|---|
| The scan should go where it would finish soonest, which is by (1 + *n*) × slowness. An idle holder was given 5 ms to be beaten by a faster one, and a spared one counted 1.5 scans more. | On 200 machines at 50 jobs/s the p99 rose from 1.45 to 1.85 s, and a tenth of the nodes were only 11% busy. Jobs crowded onto the fast holders. A scan also delays those that it joins, hence the 2*n*. |
| A node that has measured nothing can say that its slowness is 1. | Others said more, so restarted nodes drew every long plain scan, with [all their columns cold](a-zone-returns.md). Such a node now counts as the slowest. |
| Speed matters as much as the queue. | At 50 jobs/s a slower machine explained 5 ms of the last scan's lateness, and waiting for the core 153. |

One more cause was no matter of routing. A circuit's compilation took its time so far as its length, waits included, so on a busy core it fell ever further behind. At 100 jobs/s a job's last scan spent 5.7 s there on average.

[The cluster's window](cluster-window.md#what-each-change-gains) has what this rule gains by itself. I did not try serving the oldest job first on every node, since that gives up the equal shares of users, and the window leaves few scans to order.

## The rules in 0.6.0

Long scans now pass through [a dispatcher](dispatchers.md), which seldom has to ask.

Each node keeps to a few holders, and leaves one whose calls have waited for longer than a scan takes. A scan that is
estimated at 10 ms or more first [asks up to five holders at once](#asking-all-holders-first). The first that says it has a free core takes it, or else
the best by queue and speed. Busy leaders and their relays take one only if they have fewer scans than the others. Days that were loaded
since the last checkpoint are scanned by keepers.

Every node also has the segments of the newest 35 days, so most jobs make no call. If those days are over about 32
million rows, each node of a large cluster has a fifth of them, and such a job makes four calls. Above five times that
there are no such copies.

While a dataset has under about 128 million rows, each shard's nodes also copy all segments of its days,
[if they have room](../docs/sizing.md#a-nodes-disk-and-memory). They scan those only when no holder answers.

A scan reads only its own columns from the disk, and keeps them in memory while there is room. It reads those that fit
before its first row, and the rest in [legs](scans-in-legs.md), each of which costs one more
[delay](../docs/privacy.md#time). While it reads one segment's columns, the disk fetches those of
the next few. Columns that no scan has used for five seconds make way for others.

If the disk takes over 250 ms for a column, or for a file that a load needs, the node fetches it from another keeper. That
is asked first until the read has ended. After a read of over 25 ms, the next is asked of both at once. Each MB adds 50 ms
to these limits.

A node whose links to all of a bucket's keepers are cut asks them through another node. A holder declines a scan whose
result it has no memory for, and if all do, the asking node fetches the files.

A slow call is never repeated, since that would add to an overload, and a repeat needs a much longer delay. Another
holder is asked when a call fails, its node falls silent, or
[that node's disk or scans stall](../docs/architecture.md#nodes-that-are-up-and-do-no-work).
