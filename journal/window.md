# One window in place of many controls

## The problem

Release 0.2.0 fell over without any fault. On 200 one-core machines, bursts of dashboards cost the newest shard its leader again and again, and about half
of all jobs failed. Offered 9,000 jobs/s, it answered 784, against 3,859 at its best.

Each earlier overload had been mended by a control of its own: slots by a job's width, a stall detector, limits that began when another user was active,
a pace for large writes. Together they fed the overload.

| Control | What it did under load |
|---|---|
| A slow call counted as a stall, and freed its slot | The slower the leader, the more jobs were let in |
| A job was planned before it was admitted | A refusal cost a third of an answer |
| A resend was logged again | An answer took 6.3 commands, and not 2 |
| A slot lasted until the answer was stored | A slow disk refused jobs that the ledger could take |
| Narrow jobs went first | A light user's wide job waited for ever |

## The rule

A job takes one place in its home's window before it is planned, and keeps it until its answer is computed. Nothing frees a place early, not even a client
that hangs up. So whatever is slow, less comes in, and the queue stays where it has cost nothing. Among users, whoever holds least goes first.
The five controls went (`63a113f`).

## How wide

| Design | Result on 200 machines, one run each |
|---|---|
| A fixed total, divided among the nodes | No collapse at a steady overload. But one leader held 4,500/s and the next 11,300, and no total suits both. |
| Half a second of the leader's own recent rate, and at least 2,400 (`340aad7`) | 10,100/s delivered whether 12,000 or 18,000 were offered, with no election and no 503, once the leader's own costs were [cut](hot-leader.md) |

The floor is what lets a burst start at once. A window that grew from nothing, as TCP's does, would take longer than a dashboard's burst lasts.

**A window did not stop the first second of a burst.** I had expected it to. Two hundred nodes that had heard nothing of a busy leader each wrote to it
directly, within their credit. Its machine took 7,400 packets a second, Ration got 14% of the core, and it could not even say that it was busy. It stalled for
5 s and lost an election. Now a node that still awaits one reply sends its next message through a relay, unasked.

**Resends were a fifth of the leader's work** in an overload, since a job was sent again after a fixed time. A node now resends only when the leader has been
silent, and a repeat of a job that is under way is never logged.

## What it cost

On one machine, the limits for a user "in company" had also hidden work that no fair queue reaches. One of them came back, in [another form](neighbours.md).

## From one for each home to one for each node

Offered three times what it held, the cluster answered three quarters of that rate. I blamed the clients' requests at the hot leader, so a busy node now adds a header to its replies, and
Ration's own clients then prefer other nodes for three seconds. A redirect would have broken plain clients.

With that, and a faster leader, 40,000 jobs/s made the cluster **collapse**: 4,700 answered a second, five elections, and waits of 34 s. The hot leader was deciding only about 1,300 a second.

The window had never bound the other 39 homes. Each was nearly idle, so it gave out all the credit that a node would take. In an overload all of their 15% got in, 6,000 jobs a second, and
those are the dearest: their days have no totals in memory, and none of their messages gather. They filled every node's core, and the hot shard's jobs starved behind them. A slower leader had hidden it.

| Design | Offered about 40,000/s on 200 machines with 40 shards |
|---|---|
| A window for each home, sized by its credit (last in `af0099b`) | 4,700/s, five elections, some 503s |
| One for the node, as wide as what it finished in the last 0.75 s | Written, and not run. A one-core node was capped at 64 anyway, so it could only have moved between 32 and 64. |
| **One for the node, of a fixed width** (`720feb0`, kept) | 11,600/s, no election, and no job ended with a 503 |

So the credit is gone, with its message and its counting. The first table's objection to a fixed total does not hold for 64 a node: a slow leader then has a longer queue, and no more than 12,800 jobs.
With 44 places, 15,000 jobs/s did no better.

The price is that a shard without a leader can now fill a node's window. Its jobs fail at once after three seconds, so other shards' jobs wait that long at most, and only under heavy load.

The Go client also takes the less loaded of two nodes, since slow machines refused jobs while fast ones were half idle. That came in the same commit, and was not measured apart.
