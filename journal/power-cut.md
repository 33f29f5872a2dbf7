# From a power cut to answers

## The problem

On 100 machines with 750,000 stored jobs, the hot shard had no leader until 18 s after the nodes started. The target is 5 s. [Health after a restart](restart-time.md) had only been timed with a warm page cache, and with no load.

## The method

Three processes with one core each, one shard and a vault in a folder answered the standard mix on empty days, under a huge cap. They were killed under load. Their marks in memory and their files' cached pages were then dropped, and they started while the clients kept asking.
A probe sent a new job every 150 ms. The history grew from 370,000 to over 700,000 jobs as the runs went on. Other work kept the machine's load between 35 and 150, and shared these cores.

## Where the time went

| Part | Before |
|---|---|
| The catalog, the segments and the vault's checks | Under 0.1 s. I had suspected the checks. |
| The Raft log | Up to nine files of 64 MB were read twice, though a start needs at most the last two. Here it had only 93 MB. |
| Opening a shard | 0.7 to 1.1 s, mostly 257 reads in turn of the archive's journal |
| Applying the log again | Up to a minute's jobs, since Pebble was flushed only by the clock. Of 2.44 s, 1.87 went on [filing for reuse](filing-without-reading.md). |
| The archive's filters | One seek in every table for each of 8,192 buckets, each a wait for the disk |
| The store's filter | It read the whole store, at full speed, to learn the keys of a few small ranges. |
| The scrub | It began by dropping every table from the page cache, so a restart of the process was as cold as a boot. |
| Clients' handshakes | 0.6 to 0.9 s of the first 5, on three nodes |

## What each change gains

Processor seconds in a replica's first 5 s, for two replicas of one run each, at 1,000 jobs a second. Each row adds to the one above.

| Change | Applying the log | Of that, filing | Look-ups in the archive |
|---|---|---|---|
| Before | 1.28; 1.29 | 0.88; 0.91 | 0.53; 0.63 |
| A savepoint is flushed once the groups have worked for 0.5 s | 0.80; 0.60 | 0.61; 0.42 | 0.53; 0.39 |
| Filing without reading | 0.30; 0.64 | under 0.02; 0.08 | 0.16; 0.22 |
| Filters are built for 16,384 entries at a time | 0.23; 0.74 | under 0.02; 0.05 | 0.12; 0.17 |

The first change's gain grows with the load, since a minute's jobs are then more. The last shows nothing above the noise here.

**The store has a filter for each first byte of a key,** and reads those keys only once their misses have cost as much. The archive's pages are never missed, so they are never read. That took 0.3 to 0.65 s from the first 5, and grew with the history.

| Seconds to the first answer | Runs |
|---|---|
| Before, at 600 jobs/s | 6.2; 4.6; 5.5 |
| All of the above, in turn with it | 2.9; 3.4; 3.5 |
| The same at 300 jobs/s | 2.6; 4.7 |
| And the archive's index is read ahead by 16 readers, and the scrub drops each table just before it reads that | 2.8; 2.5 |

The last row rests on few runs. In samples of its stacks, waits for the archive's index fell from 47 to 9.

**Old log files lose their names, and stay open.** Followers that fall behind can still be served from them, and a start finds only the files that the stores lack, and a quarter of a file more. It needs no format, and the system frees them at a crash.
The history here was too short to time that. Indexing old files in the background would have kept them through a restart, but needs a log that grows at both ends.

Not built: Pebble's own log would bound the replay with no more flushes. But it writes every savepoint twice, and Pebble ends the process when that write fails.

## On 200 machines the target is missed

With all of the above, 40 shards, 5 billion rows and up to a million stored jobs, 600 small jobs a second met one power cut. The first answers came 8 s after the start, and **the jobs that had been held up took until about 17 s.** Of 27,000 jobs, 913 got 429.

| Seconds after the start | |
|---|---|
| 1.6 | Half of the nodes have opened their segments and answers. |
| 6.6 | Half have opened their replicas, and serve. The last did at 12.1. |
| 6.6 to 11.2 | Leaders are elected. |

So the replay is no longer what takes the time, and my three processes, which had no rows and two peers each, could not show what does. From the third second no machine was idle.
Each sent 2 to 4.8 MB/s, for which the tunnel and the host took 55% of its core. Each was also building slabs, in the process that was still opening its replicas.

I did not trace those bytes. By reading, a node that starts seeks every file of every bucket on all of its keepers, and on all nodes if no keeper serves yet. Two changes followed, and **neither has been measured:**

- A search first asks one keeper, and the others only for what that one lacks.
- No slabs are built unasked until the node's replicas have opened.

Neither removes what I now suspect most. Nodes open their segments within about a second of each other, so the earlier ones find no keeper for many buckets. Each such bucket has its whole list of files sent to all 200 nodes, and the search then pauses for up to 5 s.
Next I would count those bytes by their kind, keep a young node from asking all nodes while keepers are still starting, and hold the build back until the groups have leaders.

## What it costs

- A busy node flushes about every savepoint, where it did for each 64 MB of log. On three saturated nodes, flushes and compactions took 3.3 to 3.5 µs a job, against 2.5 to 3.2 without the rule, which is under 1% of a node either way. Each was one run of about 250,000 jobs, so a long history may cost more.
- A node that has restarted has 16 to 80 MB of log for others. A follower that is further behind gets a snapshot.
- `du` does not show the old log files, up to 512 MB. `df` does.

## What stands in the way

**A cohort job still waits for slabs,** which are [not durable](slabs-in-nodes.md#memory). Every holder builds its own after a power cut, at about 10 s of a core for 60 million rows, so at least 20 s for a group's 125 million.
Keeping their file would need a format, a stored key, and a rule for erasures on a node that was away. It would not reach 5 s either: on 200 machines the first jobs once waited 13 s for the disk to give them their columns.

On three processes, what is left of the ledger's 2.5 s is cold reads: the book, each analyst's last listings, and a check of the stored answers that the new leader serves at once.
