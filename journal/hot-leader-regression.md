# The hot leader became slower than in 0.3.0

## The problem

Commit `ec0f7cd5` ran on 200 one-core machines, with 40 shards of 5 and 60 million visits, beside release 0.3.0.

| The standard mix | 0.3.0 | `ec0f7cd5` |
|---|---|---|
| At 2,000 jobs/s: p50; p99, in ms | 71; 163 | 106 to 160; 258 to 297 |
| At 6,000 jobs/s | All answered, with a p99 of 341 ms | About 5,000 a second, with a p50 of 1.4 s |

## The cause

I suspected the relays' probes, the slow verdicts and a few overworked holders. None was it. The medians by second gave it away: about 70 ms, with a jump every eighth second that faded more slowly each time.

A charge files its answer for reuse, for anyone and for its own analyst. Since [excerpts](excerpts.md) it files a whole answer twice more. A cache of 65,536 keys spared it
a read of the archive for a question that had been asked before, and that cache was emptied when full. Four keys a job at 2,000 jobs/s fill it in eight seconds.
A miss read a bucket of the index by a range of keys, and each range passed over **all** of the store's recent writes. The leader's beats follow its work, so they grew to their longest.

`BenchmarkHotLeader` had not shown it, because its jobs still had the fields of 0.3.0.

## Changes

These are µs of processor time for each of 200,000 jobs, with 40 shards and the benchmark's stand-ins, on a machine whose load from other work was 150 to 200.

| Build | µs | Allocations | Logged bytes |
|---|---|---|---|
| Release 0.3.0, with its own jobs | 41; 45 | 105 | 201 |
| `ec0f7cd5`, with today's jobs | 127 | 155 | 236 |
| The store's recent writes are sorted. The cache holds hashes of 900,000 keys, and forgets one at a time. | 55; 55; 56 | 135 | 236 |

The changes went in together. In the profile, the pass over the recent writes had been 37 µs, and the rest of the reads 32. **A job still costs the leader about a quarter more than in 0.3.0.**
Every job of the benchmark is a whole answer, where a plain count is not. The profile is flat again.

Skipping a second decoding for jobs that reuse nothing, and keeping each run's newest load, then gave 53 and 54 µs, against 49 and 43 for 0.3.0 in turn. Over 800,000 jobs, where 0.3.0's own cache
overflows too, one pair of runs gave 71 against 66.

Not built: appending every offer to the archive without a read. Readers would then pay for each repeat of a popular question.

## A node that never caught up

After an overload, all nodes were killed three times, 65 s apart. Each time one node of the hot shard lagged for the 15 idle seconds that it was watched. No snapshot was logged.

A node replays its log from its store's last flush, and the first flush came a minute after its start. That node started 2 s after the others, so it alone was killed
before the flush, and replayed everything again. Each run of the replay took 2 MB of entries, during which it answered no leader. Those entries were dear: they met the reads above,
and an overload repeats IDs that a shard already has, each of which decoded a page. This is read from the logs' times and the code. On 26 processes I saw only a short form of it,
with 11 to 12 s until the cluster was healthy, against 7 s afterwards.

A run now takes 256 KB, the archive keeps the page that it read last, and the first flushes come after 5, 15 and 35 s.

## Hand-overs in an overload

Overloaded leaders handed over five times, with delays of 10 to 18 ms against a follower's 1 or 2. A node's own processor time was left out of its delay, but the network's time on the same core was not.
A wider margin would have missed a node that is stopped for 45 ms in every 50, whose delay is about 20. So a node's own work now explains up to three times its share of a wait, and at most 20 ms more than before.
One machine has no tunnel, so only separate machines can show whether that is enough.

## A job of 0.8 s in most seconds of an outage

The Go client tried each lost node every 2 s with a real job, which then waited 700 ms for its second copy. With 40 nodes lost that was 1% of all jobs.
I first sent the second copy after 100 ms. But the winner cancels the other copy, so a distant client's new connection would always have lost, and the node would never have been taken back.
The client now asks `/readyz` in the background, and risks a job only after a reply.

## Under faults

`bench/failover` struck 67 times in 19 minutes, on a machine whose load from other work was 50 to 310. No job was refused or wrong.

| Cluster | Faults | Those with a job of over 2 s |
|---|---|---|
| 10 nodes at 250 jobs/s, all kinds of fault | 40 | 3, of 2.46 to 2.49 s, all before a home [expected a lease's holder](silent-and-slow.md) to answer |
| The same, with only zones that lose power, on a calmer machine | 12 | None. The slowest took 0.98 s. |
| 25 nodes with relays, at 700 jobs/s on empty days | 15 | 3, of 2.1 to 2.6 s. That second's p99 was nearly as high, so I take them for backlogs. I did not trace them. |

## Damaged files after a power cut

Seven nodes found 9 or 12 files of rows damaged. Only a bucket's keepers sync its files, and a load counts only those copies. The other holders' copies are spares.
A test now cuts all power and reads every synced copy. A damaged copy is logged as an error only if the node has synced it since it started.
