# Direct forwarding against batching relays

## The problem

200 one-core machines, 40 shards of 5, 60 million visits, the standard mix. At 200 jobs/s the p99 was 71 ms. At 2,000 the cluster
answered 281 a second, and the newest shard held 19 elections in a minute.

The leader's own profile showed 12% of a core, so our first guess was a lock or a stall. `top` on that machine at 800 jobs/s showed
otherwise: 27% Ration, 20% the network tunnel, a quarter stolen by the hypervisor, and 10% idle. Each packet is paid for three times,
and only one of them is in a Go profile. The leader exchanged a message with some node for every submit, reply, hold, vote and resolve,
and sent 18 MB/s besides.

## What was tried

All on the same machines, one run each, so differences under about a quarter are noise.

| Design | Commit | 800 jobs/s, p99 | 2,000 jobs/s | Beyond |
|---|---|---|---|---|
| Direct | 21701be | 212 and 613 ms | 281 and 433 answered/s | |
| 8 relays, 6 ms beat; answers compressed and not echoed | df1a754 | 102 ms | all; p99 136 to 186 ms in five runs | 4,416/s answered of 4,500 |
| 6 relays, 9 ms beat, and a second sync for the disk mark | not kept | | all; p99 248 ms twice | 1,008 and 560/s answered of 5,000; 14 to 24 elections |
| 8 relays, 6 ms, second sync; the leader sets the relays' pace | c01c7fa | | all; p99 223 and 233 ms | 4,845/s of 5,000; 5,731/s of 9,000, the rest 429; no election |

Relays and fewer bytes went in together, so we cannot say how much each gave. Direct forwarding was not removed: it is what every
leader uses until it is busy, because a relay adds a hop and half a beat.

The usual relay only gathers submits. That would have left the holds, which are most of the messages: 39 out and 39 back for each
three-year job. So a busy leader sends everything through its relays, and takes its turns in beats so that Raft's rounds are bounded too.

**The collapse past 5,000** was resends. A job that waited 600 ms was sent again, resends queued in the leader's sockets ahead of its
followers' replies, it lost its quorum, and the new leader was met by every outstanding job at once. Longer timeouts only move that
point. What fixed it was back-pressure: a relay has three bundles in flight and drops duplicates from its queue, and each node has a
share of a bound on submits.

## What is left

The target was a p99 of 100 ms up to 90 days. Every other second met or came near it (70 to 100 ms overall), and the seconds between
had 130 to 200. We blamed checkpoints, and cut them from 4 MB to 512 KB: no change. We blamed the garbage collector, and its trace had
another period. The spikes were exactly 2.00 s apart, and Ration has no such timer. The test network's tunnel process does: it takes a
burst of CPU every two seconds even when idle. On a leader that is 80% busy, the backlog from that takes a tenth of a second to clear.

So the miss comes from too little headroom on one core. Ideas not tried: sending entries at once to only two followers and lazily to
the others (Raft is about half of the leader's packets), and one write for several TLS records. The ceiling of about 5,700 jobs/s
is that same core, and 10,000 would need the home of the newest days to be split.

We wrote the single write for several TLS records, could get no machines to measure it on, and dropped it unmeasured. For the same
reason, failover at this size was not run again after the relays' back-pressure went in. One attempt was spoiled: its start time was
19 s in the past, so the load began with 8,000 jobs at once and stayed there. Through a kill and a pause in that state, 73% of jobs were
answered, the rest got 429, 503 or were still queued, and none was wrong.
