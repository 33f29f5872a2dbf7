# One window for the cohort jobs of all nodes

## The problem

On 200 one-core machines, 100 cohort jobs a second got [32 to 48 answers](the-target-under-a-real-cap.md#the-second-run). Each job scans on one holder of every group, so the slowest group sets the pace.
But [a node's window](window.md) has 64 places, which made 12,800 in all. So every job was charged at once, and then shared a core with up to 300 others.

## Options

All but the last were weighed on paper.

| Option | Verdict |
|---|---|
| A narrower window on each node | One place on each is already 200 jobs, or 40 scans for each core. |
| A node holds jobs back while its own last scans met queues | It has a job every two seconds, and hears of a queue only when that job has got through it. |
| Scans spread the news of the longest queue, and nodes hold jobs until it has drained | The news is fresh, but all nodes then let a job go at once, and 200 jobs are three seconds of work. |
| Each shard's leader bounds its charged jobs | The homes of cohort jobs are uneven, and it would put scans' concerns into the ledger. |
| **One node gives out places** (kept) | It is the rule of the node's window, with the same fair pool. It costs a job two small calls, of which it waits for one. |

## The rule

A cohort job takes a place from the *usher* before its charge, and keeps it until its answer is computed. The usher is the last active node that is not silent.
A dataset has such a window only if each of its groups is on at most half of the nodes. Otherwise the nodes' own windows are narrow enough.

- The window has at least twelve places for each core of a group's holders. A job that met at most eight scans for each core widens it by a quarter of a place, and any other narrows it. So a distant vault leaves no core idle.
- Whoever holds least goes first. A job that has waited for 4 s joins one shared line, so that new jobs don't wait behind the backlog of an overload that is over.
- A job waits outside its node's window, for as long as its caller offers, and then gets 429. A retry, a free answer and a job that would wait for budget pass a full window. So do plain scans, whose [convoys](convoys.md) gain from long queues.
- A job that was charged without a place, or whose place has lapsed, waits for one before it scans, for up to two minutes.

Release 0.7.0 [changed four of these rules](room-for-short-jobs.md#twice-the-peak): long plain scans take places too, the window widens further, a backlog waits for lulls, and any job may queue for 3 s.

## Why this is safe

**Budgets and answers.** A place enters no log, and decides only when a job is sent to its home. A lost, doubled or lapsed place changes how many jobs run at once, and nothing else. No scan is ended or repeated for it.

**Promise 5.** A held job is not yet in the ledger, like one that queues for its node's window, and its refusal says why. No job needs the usher: it asks the next one if that fails or falls silent, and goes ahead after three.
A place lapses after 3 s unless its job is charged and its node renews it. So neither a dead node nor jobs that wait for a shard without a leader keep others out for longer. A job that waits for a build gives its place up.
A charged job that waits for a place keeps its lease, so it is not scanned twice for that.

**Nothing about rows.**

1. Whether a job needs a place follows from its plan, the nodes and the number of groups, which is public.
2. A place is taken before the charge. It is given back when the answer is computed, as the place in the node's window is, which others could already notice. That moment comes after all delays, and is paid for as if everybody saw it.
3. The width follows from those moments, and from the counts of scans that each scan found under way. [Those counts](scan-routing.md#few-jobs-each-of-them-long) follow from when scans arrive and when their delays end.
4. So whether and how long a job is held is computed from requests and paid times. A caller who is refused pays nothing, and learns no more than by timing any request on a busy node.

The argument held on a second reading. So did [the wait after a charge](strict-tests.md#changes-of-060-that-had-no-second-reader), which came later.

## What each change gains

Fifty processes on six cores had 10 groups of five, and 10 shards. In their build a scan held its turn on the core and slept, for a multiple of its estimate. That multiple was drawn for each node from 2/3 to 4/3, and was 1.6 times more
on a fifth of them. A quarter were spared. So each node acted as a machine of its own, whose cohort scans took about three times as long as on the real ones. The same traces ran once for each build.

Under overload, 50 jobs a second came for 30 s, and then 10 for 25 s. Each offered to wait for 5 s. *Late* jobs were charged, and got 503 before their answers were ready.

| Build | At 12 jobs/s: p50; p99, ms | Of 1,710 under overload: answered | Refused, uncharged | Late | The median is under 1 s again after |
|---|---|---|---|---|---|
| Before | 183; 3,359 | 408 | 0 | 1,302 | Over 25 s |
| Only [asking all holders](scan-routing.md#asking-all-holders-first) | 234; 3,035 | 832 | 0 | 878 | Over 25 s |
| Only the window | 282; 4,193 | 1,086 | 600 | 24 | 8 s |
| Both | 193; 2,933 | 1,100 | 583 | 27 | 8 s |

The three newer builds also have the mended compilation, and their window had eight places for each core, and narrowed at queues of over four. The medians at 12 jobs/s moved with the machine's other load, so only the tails differ for certain.

On 200 machines, each figure is one run. The last also has faster scans, which gave most of the gain over the second.

| Build | At 50 jobs/s: p50; p99, ms | Answered a second, of 100 offered |
|---|---|---|
| Before | 358; 1,450 | 43 |
| The window, and the first rule for asking holders (270d51d4) | 409; 1,850 | 73 |
| The present rule, and faster scans (d35be699) | 280; 971 | 91 |

**The window was then too narrow.** In that last run the machines were 23% idle, and even the busiest tenth 10%. By calculation it held 41 jobs, which was its least width. The longest of 40 queues is over four scans long
well before any group is saturated. So the constants went from eight places and a queue of four to twelve and eight.

With those, 60 clients got 20.7 and 25.1 answers a second from the 50 processes. Offered 56 a second for 40 s, they answered 26.9 and 32.7 of the same two traces. That is above the peak, since cheap plain jobs pass the window.
But 4% of those jobs were late, against 1.6% in the table. A run that was to time the recovery again was void, because the dataset's budget ran out.

**A stalled ledger let a flood through.** When one shard stood still for 30 s, its jobs' places lapsed, as they should. A thousand jobs were then charged at once, and their scans queued for 37 s. That is why a charged job without a place now waits for one.

## What is left

- A job that gets its place just before its wait is over is charged, and may get 503 until a retry fetches its answer.
- Jobs with no wait may queue for three seconds. So a stall of several seconds near the peak can now end in 429s, which Ration's clients retry.
- The slowest group still sets the pace. Buckets are not moved away from slow machines.
