# One view of which nodes are silent or slow

## The problem

When a zone fell silent, each part of a node found out by itself, on its own timer, and a job paid for those timers one after another.

## The rule

The transport says two things about each peer, and every part of a node asks it.

| A peer is | When | Then |
|---|---|---|
| **silent** | It has owed a sign of life for 500 ms, or for 100 ms after another node has warned of it. A node that is down is silent too. | Its work moves at once, and it gets no more. |
| **slow** | It wakes from sleeps over twice as late as the median node, plus 8 ms. | It gets no new work that another node can do. Nothing moves. |

## Why this is safe

**Budgets and answers.** Neither word enters a log, a vote or a hold. They choose who is asked and when a request is repeated, and every request to a shard
is already safe to repeat. The rules that do rest on a node's absence, such as the witnesses of a rollback, still use *down*, which has not changed.

**One draw of noise.** A lease that moves carries the charge's seed, pin and plan, so both nodes compute the same bytes. The home compares their hashes.

**One scan's time.** A charge pays for one scan, so only a fault may repeat it.

- *Slow* repeats nothing. It is consulted before a scan or a job is given out, and never afterwards.
- *Silent* already ended a scan's calls. It now moves a lease too, which took *down*: the same silence for one second. A warning alone is never believed.
  The home pings the node itself, and that ping must go unanswered as well.
- A ping is answered by the connection's reader. It waits for no core of the scans', no window and no disk, so a long or queued job does not delay it.
  An analyst cannot make a node silent, other than by an overload that stops its process for half a second. Admission is what prevents that, as before.
- A client's second copy of a job goes to the home, which lets it wait for the first node's answer unless that node is silent.

**Nothing about rows.** Silence depends on no row. A node's lateness is the time by which a sleeping goroutine overslept. Scans can add to that only by keeping
cores busy, and a core's busy time is what a job's delay hides and its charge pays for. An analyst sees one bit of a mean of it, in the header that says that
a node is busy. They could already measure the same lateness far better, by timing requests of their own.

## Questions for separate machines

On one machine all nodes share the cores and there is no tunnel, so these need 200 of them. Each variant is this code with one constant changed.

1. When a zone loses power at 2,000 jobs/s, is any job refused, and is the slowest under 2 s?
2. At 2,000 and 10,000 jobs/s, what do relays (`leastNodes`), the hub (`leastShardsForHub`) and reserves (`isBusy` in `tickReserves`) each gain in the p99 and the peak?
3. Does an overload alone still move a leader? If so, its log says why: "handing a group over" means that the tunnel's share of the core was taken for a pause,
   and a follower's "won an election" without that means that the leader was silent for half a second.
4. Is a node that is merely one of the slower machines taken for slow at the peak? The header `Ration-Busy` from a node that is neither a leader nor a relay would show it.
