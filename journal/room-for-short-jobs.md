# Room for short jobs, and one rule for overload

## The problem

Every pool was fair among users, and blind to how long each would keep its part. "Hold no more than you leave free" keeps room for a newcomer against a few heavy users, but forty users with one slow job each fill any pool.
[Four bugs](bugs/short-jobs-behind-long-ones.md) had that cause. And on 200 machines twice the peak got only 72% of the peak answered, and 951 of 6,061 jobs paid and got 503.

## The rule

Work is *short* up to an estimate of 250 ms on one core, *medium* up to 3 s, and *long* beyond. Medium work may fill only a part of a pool, and long work a part of that. Each part is a fair pool with its own line, and work takes the innermost first.
So a long job that waits is in no short job's line. Once it has its part, it waits only for shorter work, so it can't starve either.

| Pool | Short | Medium | Long |
|---|---|---|---|
| A node's window | All | Three quarters | Half |
| Results, patients and scans for other nodes | All | Seven eighths | Three quarters |
| Jobs that have waited | Six more places than before | Three more | As before |
| Planners, by the time that they have had | Three more, for 5 ms | | As before |
| The cluster's window | All | Two thirds | A third |

An amount that is too large for the room of short work counts as medium if it is free at once, and otherwise queues as long. A job is weighed again once it is planned, with the views that it carries.

| Option | Verdict |
|---|---|
| A small first take passes the line | It mends one bug of four, since many small and slow jobs fill a pool too. It is kept only for reads, because a reply has no length. |
| A job that has run for long gives up its place | On paper. In an overload every job runs long, and [that once fed the overload](window.md). |
| A separate pool for each length | On paper. It would widen the window, and take more memory. |
| Few long jobs at once, such as two for each core | On paper. They would end sooner, but most would get 429 for minutes, where they used to be charged and answered. |
| Short only up to 50 ms | Dropped once estimates were logged. Under a real cap, most plain scans are over that by their delay alone. A longer job is planned before it can be refused. |

## Why this tells nothing of the rows

1. A job's length follows from its plan, its jitter, the dataset's size class and the number of nodes. The class is stated or noisy, and the rest is public.
2. A holder grades a scan's memory by the estimate that already gave the scan its place in the cores' queue. That follows from public numbers and noisy shapes.
3. Nothing is graded by how long a scan has really taken. Every place is still given back when the answer is computed, after all delays. The usher narrows its window by those moments, as it did by the queues.
4. A plain scan takes a place in the cluster's window by the same estimate, so [that window's argument](cluster-window.md#why-this-is-safe) holds for it too. Its end was already paid for as if everybody saw it.

No charge, seed or answer depends on a length. A wrong one changes only who waits.

## Beside forty analysts

A node had two processors and 20,000 patients, on a busy machine. Forty analysts each kept slow jobs open. Another sent a count, two small cohort jobs and a quote twice a second from the first moment, beside reads of the status and metrics.
These are the slowest waits of any of those, in seconds, from single runs.

| The slow jobs | Before this row's fix | After | What the parts alone had missed |
|---|---|---|---|
| A join to 5,000 numbers, with 2 kB of SQL | 429 after 30 | 0.4 | They held their short places while they queued to be planned. A job now leaves its place when its planning proves long. |
| The same without the remark, ten for each analyst | 5.2 | 0.5 | Each new job was tried for 20 ms on its user's small part of the core. The try now lasts 5 ms, and users with long work share one turn for it. |
| Twelve sorts of each patient's labs | 2.1 | 0.8 | The same |
| Thirty `EXISTS`, ten for each analyst | 29 | 1.3 | A job that found no room aside kept its short place. It is now refused. |
| Answers of 100,000 rows | 429 for the status | 0.2 | Large results that were quick had filled the room for short work. |

On three nodes the slowest wait was 0.8 s, and on a node of 1 GiB it was 1.7 s, at a load average of 300.
Beside one analyst's jobs of long views, another's slowest count took 11.1 s before, and 1.0 s after. An earlier run of the fix, on a machine that was starved more, gave 5.3 s.

**A wrong guess.** Beside counts of patients by 74,000 codes, even the metrics took seconds. The node was not at fault: the Python script was parsing the large answers, and held up its own probes.

## Twice the peak

A model ran the real `Cores`, `Convoys` and usher in virtual time, for 40 groups of five cores of unequal speed. Jobs had the cohort mix's estimates, Zipf-distributed analysts, and 150 ms in the ledger. It has no network, and its groups are nearly equal.

**It showed the collapse, and its cause.** A convoy takes its turns as one user, beside a dozen cohort scans that each have their own. Plain scans passed the window, so their queue grew without end, after their charge.

| Each change in turn | Peak, jobs/s | Answered of about 210 a second, with `wait=5` | Paid and got 503 | With `wait=30`: p50; p99 in ms, 10 to 15 s after the overload |
|---|---|---|---|---|
| Plain scans pass the window | 119 | 87 | 1,450 of 6,788 | |
| Long plain scans take a place | 105 | 102 | 0 | 337; 3,434 |
| The window widens up to queues of 12, and a backlog drains only in lulls (kept) | 107 | 109 | 0 | 313; 1,767 |
| Up to queues of 16, with no lulls | 112 | 112 | 0, but 144 of 5,773 on cores half as fast | 418; 7,162 |

Normal waits were 217 and 727 ms, and with `wait=5` they were back after 10 s. The first row's peak is higher since its convoys were fuller, with plain scans waiting 4.5 s. Each figure is one run, and the first row's overload lasted 30 s where the others' lasted 40.

- **Which plain scans.** One takes a place if its estimate is over 2 ms for each core of a group's holders. That keeps the usher's calls to about a thousand a second, so small jobs on small datasets never meet it.
- **Slow jobs narrow the window.** With queues of 16 on the slow cores, that and the lulls took the late jobs from 144 to 4.
- **Lulls.** Any backlog that takes all spare time keeps the queues long. So a job that has waited for 4 s gets in as others meet short queues, and at least ten do each second. A lone burst of 2,000 jobs then takes 22 s in place of 19.
  New jobs' waits still stay above normal until a long backlog has gone.
- **A job with no wait queues for 3 s.** At 93% of the peak, 16 of 3,987 were refused after 1 s. With 3 s none of 24,591 was, at up to 96%.
- **A user's short jobs pass a longer one for at most a second,** unless that is medium or long. The busiest analyst's slowest scan at the peak went from 4.7 and 4.9 s to 3.3 and 3.7.

On 200 machines a build with the first change gave 104 answers a second of 200 offered, with no 503, where 0.6.0's peak was 103. With the wider window and faster scans, the peak was 131, and machines were 13% idle.
Three of 3,425 jobs still got 503 there. Their cause was not traced, and the last change above came afterwards.

Thirty processes whose scans slept showed the same: 66 late jobs of 680 before, and 30 after. They were too short of processors to say more.

## A refusal's cost

A job that found the cluster's window full asked every shard of its days whether it would be charged, which is 40 reads for ten years. It now asks about its last day, which is one or two. A job that only older days would keep waiting then queues for a place like any other.

**Planning was left before the refusal.** On one node the mix's median plan took 1 ms, and nineteen in twenty under 4 ms. An answer takes over a second of the cluster's cores. Only the plan says whether a job is a retry's, or free, or needs a place.

## A budget for retries

In an outage each node refused up to 600 requests a second for 6 new jobs. Every call retried about once a second, so the load grew with the backlog.
A call now has two free retries. Further ones come from a budget of the whole client, which refills with time, with new calls and with retries that succeed. A call that finds it empty waits, and does not fail. The Go client always makes a last try.

In virtual time, 50 jobs a second met an outage of 20 s. Each was refused 16.2 times before, and 3.3 times after. The last was answered 2.3 s after the outage, against 1.6 s.

## A long queue is unlocked

With 250,000 waiting jobs on slices, each pass checked all of them twice, and then granted 16,384. Many of those were the last pass's, which had yet to start. So the time was quadratic.
A pass now grants up to a quarter of the queue beyond those, and skips the search for jobs that can never fit while the queue drains.

Three nodes shared four busy cores, in one run each. After four minutes 81,000 jobs had been charged before, and 184,000 after. The leader's memory reached 2.3 GB of its 4, against 1.5.
**That still misses five minutes for all.** Checking a sliced job takes about 45 µs and charging it 160, mostly in `slicing.appendJoined`, and nothing is charged while a pass ranks.

That join now makes no call for each step, and sizes its result once. By itself, 40,000 such checks and charges took 5.1 to 5.6 s of a processor, against 7.2 to 8.1. A queue of 80,000 drained about a tenth sooner, in one run each.
All 250,000 then took about 290 s on four cores that a whole test suite shared, in one run.

## A burst can still pay and get 503

A request waits for a paid answer until its `wait` ends, and for at least 8 s. Nothing refuses a job because those ahead of it will take longer than that. In one burst of 299 counts of 220,000 groups each, with no `wait`, on three nodes that shared four busy cores, 239 were answered, 49 got a free 429, and 11 paid and got 503 `finishing`.
All 11 got their answers on a retry, and the day's spend was just that of the answers. With a quarter of the groups, none of 599 got 503. The clients retry by themselves, so [this was left as it is](bugs/paid-job-gets-503.md).
