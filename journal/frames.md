# Fewer packets, and a quicker failover

## The problem

On one-core machines a message costs about 55 µs and a job about 170 packets, and the slowest job took 2.3 s when the busy leader was paused.

The figures are from `bench/traffic mix:600:12` with 30 nodes, 8 shards of 5 replicas and 200,000 rows, on 16 cores of a machine whose load average was
17 to 30. Each row adds one change, and is one run. Packets include TCP's acknowledgements and the clients'. The times are those of a crowded machine,
so trust the counts more.

| | Packets a job | Write calls a job | Processor ms a job | Idle packets a second | p50, ms |
|---|---|---|---|---|---|
| Release 0.2.0 | 57.2 | 69.4 | 18.2 | 1,723 | 25.7 |
| [Answers striped by writer](answer-store.md#stripes-by-writer), and quicker scans | 51.7 | 65.0 | 16.9 | 839 | 23.1 |
| Frames in place of gRPC | 52.5 | 65.4 | 15.6 | 697 | 21.3 |
| Reserves | 43.6 | 49.6 | 13.5 | 710 | 20.7 |

## Frames

I expected gRPC's pings and window updates to be a large part of the packets. They were not: its fixed window had already turned them off, and it
batched as well as the frames do. What went was two hand-overs between goroutines for each message, a copy, and a dependency.

| | gRPC | Frames |
|---|---|---|
| A lone call, on one core; on four | 25 µs; 64 µs | 23 µs; 43 µs |
| A message in a busy stream, the same | 0.93 µs; 0.74 µs | 0.66 µs; 0.49 µs |

Writing from the sender's goroutine would save the last hand-over. It was not built: it would put the system call on a leader's loop, and end the
batching that a saturated node depends on.

Reading the liveness rules found real waste. A reply made the *server* wait for a sign of life, so every lone call was followed by a ping and a pong.
Replies no longer do. Two rules keep a slow peer from counting as dead: any bytes are a sign of life, and not only whole messages, and a node that has
received 64 KiB without a word says so, since the sender's ping is stuck behind the rest. Raft has a connection of its own.

## Reserves

A leader with five replicas needs two followers. The other two now get one joined append every 100 ms, which also spares them a pair of syncs for each entry.
The joining happens after Raft has made its messages, so to Raft a reserve is a slow link, and no argument about safety changes. Those who are furthest
on are served at once, so a follower that stalls loses its place within two ticks. Meanwhile a commit that is 10 ms late sends everything.

The fear was for latency, since a commit now waits for two given followers and not the quickest two of four. It did not show above, nor with three replicas and
one client, where a commit took 0.75 ms against 1.11 before, with the frames included. Empty appends that only announce a commit were already dropped.

**Copies.** On real machines a byte costs the leader about 35 ns, and its four copies of each entry were over half of its bytes. A reserve's append is now
sent by a follower that already has the entries, from its own log. The leader asks only for what that follower has confirmed, so the follower never has to wait
for its disk. After three copies without a confirmation the leader sends its own for ten seconds, which covers a broken link between the two followers.

**A chain** of the two quick followers leaves one copy, and puts a hop into every commit. So it is used only above 1 MB/s of entries. On 30 nodes over loopback, where a hop
is nearly free, 10,000 jobs/s of `ledger` took the leader 305 bytes each against 411, at a p99 of 72 ms against 60. Forced on at 3,000 jobs/s of the mix, it took 380 against 605.
Each is one run. My first version gained nothing. It gave the chain up for ten seconds whenever it ended, even by a lull, and now does so for two, and only if the second follower fell behind.

Leaving a busy node out of the keepers that an answer is first sent to was not built. It keeps 1 answer in 40 on 200 nodes, in some 25 calls a second, and repair would bring it the same bytes
with lists of keys on top.

**Passing jobs on.** A busy leader, relay or follower now hands its clients' jobs to another node and relays the reply. It runs a job itself after a failure
or a 503, and keeps large requests and replies, whose memory it must count.

With both changes, on 30 nodes with one shard at 3,000 jobs/s, run side by side and then with the cores swapped:

| For each job, the leader | Before | After |
|---|---|---|
| Sent bytes | 1,297; 1,310 | 953; 748 |
| Used processor µs, where the p50 was 19 to 20 ms | 205; 209 | 182, and 141 in a run that other work slowed to a p50 of 63 ms |

**The collector.** A node with a machine to itself now lets a sixteenth of its memory, up to 256 MiB, fill with garbage between collections, and not 24 MiB
on one core. Its gain was not measured here, where nodes share a machine.

## Failover

A shorter election timeout would depose a leader whose loop is busy for half a second. But such a leader's *connections* still answer, and a paused one's
don't. So a follower pings a leader that has been silent for 250 ms, and stands if that has brought nothing at 500 ms. A leader that answers pings keeps
its full second. Senders ask the other members at the same moment, so that the winner announces itself to them.

| From silencing the leader of five to the next commit, seen from a sixth node; 6 trials | Median | Worst |
|---|---|---|
| Before | 999 ms | 1,005 ms |
| After | 628 ms | 629 ms |

That left the slowest job above a second. A job that had waited for the new leader then asked the paused node for a scan, and waited for *that* silence too. So
the followers warn every connected node, each of which pings the quiet one at once and gives up scans on it after 100 ms. A warning never causes an election.

| `bench/cluster mix:500:5@pause`, 30 nodes and 8 shards of 5; four pauses each | Slowest job, ms |
|---|---|
| Release 0.2.0 | 1,284 to 1,345 |
| Without warnings | 933 to 1,415 |
| With them | 736 to 936 |

I also offered two to three times what the cluster held, to see whether the shorter wait costs elections. Five nodes on a core each had none. 24 nodes on four cores had none,
and two with the rule turned off. Each is one run of 8 s.
