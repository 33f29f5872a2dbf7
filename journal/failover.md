# Failover and the transport

## The problem

After its leader is killed etcd stalls for 1,224 ms, because its followers wait out a random one to two election timeouts. The target
is half of that, with no needless elections on an overloaded node. Shorter timeouts would buy the first with the second.

## Decisions

**A reset connection is news.** A killed process's sockets close at once. Its followers then forget the leader, which frees them to
vote, and stand. A reset that means nothing does no harm: pre-votes fail while the others still hear the leader.

**Followers stand in turn,** in the placement's order and 50 to 100 ms apart, and Raft's random timer is never ticked. Votes then rarely
split, the wait after silence is one timeout and not one and a bit, and a seed replays without touching `crypto/rand`.

**Timeouts count ticks, and missed ticks are dropped.** A node that was starved or paused has not seen time pass, and it reads its
mailbox before it ticks. Checkpoints and Pebble's stalls are on other goroutines, so they cannot hold up a heartbeat.

**A new leader calls those who asked.** Senders that lose a leader ask every member, and each member remembers who did. Polling alone
would add half its interval.

**Leadership goes back to the preferred node** only after that has said for 1.5 seconds that it is caught up and reaches a majority.
Otherwise a restarted node would take over while it still replays, and a half-connected one would do so for ever.

| From the loss of the leader of five to the next commit, seen from a sixth node; 8 trials, one busy machine | Median | Worst |
|---|---|---|
| Connections reset | 8.5 ms | 99 ms |
| Silent, as when paused or cut off | 972 ms | 1,011 ms |

## The transport

A lone call took 81 µs there and back, and a message in a busy stream 2.1 µs. So a pair of nodes shared one gRPC stream ([now plain frames](frames.md)) for everything
urgent, and whatever queues during a write is the next batch. There is no timer. Large calls have a second TCP connection, since HTTP/2
interleaves streams only above the socket's buffer.

What reading gRPC's documentation changed: a fixed window, which turns off the bandwidth probe that follows lone messages; a new client
for each dial, since its back-off reaches 120 s; our own pings, since its keep-alive cannot go below 10 s; and our own codec, so that
payloads are not copied twice more.

Two mistakes:

- The monitor cleared "in use" whenever anything had arrived in the same beat. A message sent just after a reply was then never followed
  by a ping, and a silent peer stayed up for ever. A test found it. Now a peer owes a sign of life from our last send to its next word.
- A lane wrote to its oldest stream, to keep order when both sides dial. But a peer that dials again has given up on the old stream, and
  hearing it on the new one would hide that. I found that by reading. It is now the newest.

## One broken link

With one link cut, between the leader and a follower, the other follower still hears the leader and refuses every pre-vote. That is
right for Raft, but the cut-off node reached a majority and still gave 503 for as long as the cut lasted. A test on real processes
found it. The simulation had not: it demands progress only once the network is whole.

Moving the leader to the well-connected node would help only members, and only while such a node exists. So while a peer is down,
messages to and from leaders also go through any third node that is up. Raft's own messages don't, since a leader with bad links should
still lose its place. A node that follows a leader by a detour gets no reset when that leader dies, so it keeps asking, and searches
again after a second without a reply.

At first each message took a third node at random. That is enough for one broken link, but not where few nodes reach the leader: every message
is then lost with the same high chance, for as long as the cut lasts. Now a node keeps to the third node through which it last heard the
other end, for a second. These are single runs of 30 nodes with 8 shards of 5, on one busy machine, at 1,800 jobs a second. From 6 s after the cut, each
node was sent two jobs, with no retry.

| The hot leader's links | At random: answered, and the slowest | Keeping to a way |
|---|---|---|
| Cut from half of the nodes that are not its followers | 57 of 60, 13.7 s | 60, 56 ms |
| Cut from all but its four followers | 7 of 60, over 20 s | 60, 56 ms |
| Whole, but the other nodes are in two halves that don't reach each other | 53 of 60, 17.3 s | 60, 59 ms |

It was not the load: at 100 jobs a second the second case answered 20 of 60. A second copy of each message through every follower would also
reach the leader, at four times the traffic, and would not help a relay that has lost a node. It was not built.

## Idle cost

With a heartbeat every 100 ms, an idle node among 40 used 2.8% of a core. At 200 ms it uses 2.0%, and still has five heartbeats to a timeout.
I did not profile the rest; I take it to be the 28 timer wake-ups a second. Letting idle groups sleep would remove most of that, but a paused
leader would then be noticed only after the next job arrived. I kept the failover.
