# Two hundred machines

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
