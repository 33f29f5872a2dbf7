# Heavy and light users on one node

One window for each home replaced four limits that applied for a minute after another user's job ([overload.md](overload.md)). Those had cut
a lone account's peak by a third or more for the sake of one job a minute. Without them `bench/hostile` missed five cases that it had passed.

## One share

We count a user's cores, requests, reads and stored bytes against one allowance, which binds only while a light user sends jobs.
These are single runs of 5 s (4 s for the first) on the machine of [performance.md](../docs/performance.md), with the other analyst's p99 in ms.

| Version | Quiet | `distinct-20` | `quotes` | `huge-answer` | `repeats` | `fresh-answers` |
|---|---|---|---|---|---|---|
| Fair queues alone | 4.7 | 16 | 25 | 17 | 20 | 33 |
| Half the cores, a quarter of the pace or 250 reads, for 0.25 s after a job (69f606e) | 5.1 | 13 | 8.3 | 14 | 15 | 18 |
| A sixth of the pace, and stored bytes count (4f5fb2c) | 4.8 | 11 | 7.8 | 16 | 16 | 15 |
| Each job adds 0.25 s, up to 10 s (the host took 8 s of the cores in this run of 99 s) | 4.9 | 11 | 5.6 | 32 | 22 | 15 |
| The same on a quiet host | 5.0 | | | 9.2 | 14 | 15 |

**Queued requests must not count yet.** The first version counted a request when it arrived, so each slice of a running job rested for its
user's whole queue. We found that by reading, after `mix` at 5,000 a second gave a p99 of 406 ms. With requests counted once admitted
it gave 136 ms. That proves little: a run without any share, on a disturbed host, answered only 3,790.

**Large answers have little margin.** We guessed that a lower rate would help, and it did not: `repeats` got 127 answers in place of 174, at the same
p99. We then blamed the first job at each node, which meets a user who is not yet held back, and let company last with the number of jobs.
On a quiet host all three then passed, `fresh-answers` only just. We have not traced the slow jobs. One reply of 10 to 40 MB may be enough to delay a job, through the collector.

**The price.** In `flood` the others' p99 fell from 151 to 64 ms, and the cluster answers 3,700 a second in place of 4,800. With 0.25 s of company for each job,
an account got 5,566 a second beside one job a second, and 5,303 alone. Once company lasted
longer, "alone" fell to 1,575 and 1,809. We first blamed the host, which was disturbed both times, but the script's warm-up of 100 jobs
earns 8 s of company. So that is about what an account gets while it is held back, a third of its peak. The script now waits first, and gave 4,700 alone and then 5,278.

**A stall is nobody's work.** The share was suspected of refusing jobs on one-core machines. On seven such nodes with 3,000 analysts it seldom held anybody back, until we
stopped nodes for 0.8 s at a time. A slice was counted by the clock, so the user whose slice met a stop then rested, for 0.5 and 1.5 s in all on two nodes. A slice now counts as at most 1 ms, and
nobody rested. `ration_share_wait_milliseconds_total` shows when the share binds.

**It still binds while cores idle.** Beside light users, one user gets 200 requests a second for each of a node's processors, also in batches. With 16 Zipf-distributed analysts
at 25,000 jobs a second, the heaviest falls seconds behind. We have not tried a looser pace.

## Retries

A retry through another node waits for the stored answer, and a node sends its answers every 200 ms to keepers that sync every 100 ms.
Shorter times for all would multiply a large cluster's messages. So a home tells the node that has the job when somebody waits, and that node and
its keepers linger for only 5 ms during the next half second. In one sitting `retries` went from a p99 of 275 ms to 19 ms. We have not
measured what this costs a large cluster in which many jobs are retried or reused at once.

## Crowds

These runs of `bench/crowded`, and of parts of it, had the nodes on 6 cores of a busy machine, whose capacity moved twofold between runs.

### A light analyst in an overload

The aim is a p99 within three times the quiet one. **It is missed.** The benchmark's one analyst, with 50 three-year jobs a second, is not light: that is above the rate
at which a fair queue cuts users off at 1.6 times capacity. So it now also times ten analysts with 5 jobs a second each. We logged their jobs' stages.

| Design | p50, ms | p99, ms | Of that, for a place in the window |
|---|---|---|---|
| Among users who hold as much, the oldest job goes first | 56; 61 | 434; 592 | 398; 546 |
| The user who was served longest ago goes first (kept) | 41; 45; 46; 37 | 149; 254; 188; 137 | 95; 202; 164; 99 |
| That, and kernel slices of 0.5 ms in place of 2.8 | 29; 35 | 264; 216 | 230; 162 |
| That, and slices of 0.1 ms (kept) | 29; 30 | 115; 147 | 89; 104 |

We had expected the wait to be for a core, but a scan got one within a millisecond. With more users than places, everybody holds none, and a light user's
new job stood behind every backlog. What is left is the ledger's stage, at a median of 20 ms against 1.5 on a quiet node. An entry passes through about a dozen
goroutines, and on a full machine each waits for the kernel or for Go's scheduler. Short slices cut the first by a quarter. On one-core nodes near their limit the median of all
jobs went from 36 ms to 22 and 26, at no cost in processor time that we could see. The rest needs idle cores, or scans on threads of a lower priority, which Go does not offer.

### A long queue is unlocked

**This aim is missed too.** With 100,000 three-year jobs and the data in memory, we matched each of the analyst's slow jobs with a profile of that moment.

| Version | Resting jobs computed a second | Worst p99 of 3 s, ms |
|---|---|---|
| Each node is leased 24 at a time | 360 | 188 |
| 24, and what it has finished lately. All such jobs have one share of the cores. | 5,000, as fast as they were charged | 128 |
| That, and a pass reads analysts' spend without posting their notes | 5,000 | 65 |

A lease lasts until its answer is stored, which takes 200 ms, so 24 left a node idle. A fixed 256 was the other way, and was not built: a node with slow jobs would keep them from idle nodes for minutes.

We first blamed the pass's own reads. The long stalls were checkpoints: a pass posted the notes of 1,000 analysts, and the leader then took 100 ms to encode 40,000 accounts.
What is left are the collector's marking of the queue, the leader's 17 to 26 ms to accept a grant of 16,384 jobs, and 50 ms for a checkpoint of many unfinished jobs. Smaller grants
would shorten the second, but also lower the longest queue that can be charged in five minutes.

### An auditor's reads

With 10,000 analysts and 1,100 days, pages of 256 analysts once took a leader 8 ms each, and the analyst's p99 was 34 ms. Pages of 30 mended that, but a read then had 334 pages, of the 250
a second that a leader answers. None of 150 reads at once ended in 8 s, which we wrongly put down to the share. A page now neither copies the days nor posts notes, so it has 240
analysts again. One read takes 0.3 to 0.4 s, and beside 150 the analyst's p99 is 1.1 to 1.3 times the quiet one.

## Admission in 0.6.0

- **Some are held for a while:** open requests, places in the window, reads, exports, and the memory of results and
  scans. Nobody may hold more than they leave free. So one user can have half, two can have a third each, and there is
  always room for a newcomer. Whoever holds least goes first, and then whoever was served longest ago. A request
  that holds memory and needs more never waits for others that do the same. A reply that proves larger than its user's
  share holds up only that user.
- **Cores are lent in turns,** for scans, planning and making answers. After each 0.25 ms, or 5 ms if only wide jobs
  wait, a core goes to the user who has had least. Work that cannot pause for over 1 ms may use all cores but one. Under
  a real cap, scans that wait for a core form *convoys*. Each has one turn and
  [one delay](../docs/privacy.md#scans-that-share-a-delay), and its users divide its time.
- **Some are used up:** requests a second, and stored bytes. Each user has a quota that refills with time. Requests
  beyond it are delayed, and new jobs beyond it are refused.

Raft, the garbage collector and the kernel take no turns, so a full node is slow for everybody. Each user therefore also
has a **share of the node**, against which their cores, requests, reads and stored bytes all count. A user who is well
within it is *light*. Each job of a light user holds the heavy users to their shares for another 0.25 s, up to 10 s
ahead. So one user can have the whole node while others send only an occasional job, though the first job after a long
pause may meet a full node.

**Memory.** A job reserves its memory before it is charged, from its plan alone. Planning that takes over 0.25 ms waits
for one of a few places. A stored answer's memory is reserved before it is fetched, and counts until the client has
taken the reply. Admission never looks at the values in rows. A job in lanes reserves what its circuits need. Only other jobs' sets of
distinct patients and kept rows are reserved by the number of rows, with
[noise that the job pays for](../docs/privacy.md#why-a-delay-is-worth-its-price).

**Connections.** When they run out, whoever has the most idle ones loses the oldest. TLS handshakes take turns, as many
at once as there are cores for scans. A request with a body and no valid token is refused at once, and only the newest
128 such connections stay open.

**Deadlines.** A request's work ends at its deadline, or when its token is revoked. A job that is charged by then must
still be finished, so its home leases it again. Such work has no deadline, and counts against the job's analyst. A
job that no node can plan or evaluate ends as `abandoned`, with an error in the log. A new leader leaves a revoked
user's unfinished jobs alone for an hour, unless somebody reads them or a load replaces their rows. So revoking a user
stops any job of theirs that crashes nodes.
