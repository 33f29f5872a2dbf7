# One view of which nodes are silent or slow

## The problem

When a zone fell silent, each part of a node found out by itself, on its own timer, and a job paid for those timers one after another. On 200 machines a power cut
at 2,000 jobs/s ended 3% of jobs in 429, and the slowest took 10.6 s. The election was not the cause: it takes 0.6 s. These were, by reading the code
beside the waits of each second in `bench/failover`. Only the first and the last were seen by themselves.

| Where the time went | How long |
|---|---|
| A charged job stayed leased to a silent node, since its home had had no reason to ping that node. A retry through another node waited for the lease. | 2 to 4 s |
| A silent relay lost a call. The shard was answering others, so the resend came late. | Up to 4 s |
| The client sent **all** of a lost zone's jobs to the one node that had served last, whose window then filled. This is my explanation of the 429s. | A second, and a refusal |
| Each node learnt of each silent node only by calling it. Only a leader's silence was announced. | 0.5 s for each that a job met |
| A second copy that met another silent node waited twice as long. | 2.1 s |
| A search for a leader asked every node after half a second, for each shard and from each node. | 256,000 messages a second for 8 shards on 200 nodes, calculated |
| A slow node kept its share of scans, clients and commits. A slow leader handed over after 3 to 4 s. | As long as it lasted |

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

**A second reading,** of this argument and of the transport's warnings, found no way to spend twice or to draw twice, since both rest on the ledger alone. A warning only makes a node ping. "Only a fault may repeat a scan" is not enforced, though:
it rests on admission keeping a node from stalling for half a second, and a repeated scan is not charged.

## Options

| Option | Verdict |
|---|---|
| Make *down* come at 500 ms, and have one word only | Not built. *Down* also refuses jobs whose data seems out of reach, and excuses witnesses of a rollback. A wrong *silent* only repeats work. |
| Elect on a warning too | Not built. It gains at most one heartbeat, and an overload would cost more leaders. |
| Resend every call when any node falls silent | Built first, and narrowed to that node's relaying. In an overload it would resend every job of the cluster. |
| Every node that finds a silence warns | Built first. A node now warns in one beat a second, since each warning is a packet for every peer. |
| Judge slowness by timing pings | Not built. It needs traffic between all pairs, where a node's own figure travels free. |
| Count syncs in *slow* | No. A node without replicas has none, so every replica on a cloud disk would seem slow. A leader's hand-over does count them. |
| Never use a slow relay | Built first. An overload of all relays would then send every node straight to the leader. |

I expected the view to replace several timers, and it replaced only the special warning about leaders. Probes, resends and a lease's 2 s all remain, because each
also covers a node that answers pings and does no work, or a message lost on one link.

**A flaw found while checking the argument.** After a warning, the 100 ms counted from when the peer first owed a sign of life. A node at work on a long scan
could thus be given up within one beat, before the ping had had its time. They now count from the warning.

**A warning can be missed.** A node warns in one beat a second, so it says nothing of a second lost node that it finds a beat later. A job leased to that node then took 2.45 s:
the lease's 2 s, and half a second for the reminder to go unanswered. So a home now expects a sign of life from any node whose job somebody waits for. That is an ordinary debt, with
its ping and its full 500 ms, so the argument above stands.

## Measured

All runs are of `bench/failover` on a machine of 32 cores whose load from other work was 25 to 290. Unless a row says otherwise, 10 nodes in 5 zones had 4 shards of 5 and 2 million visits.
The calm p99 moved between 10 and 200 ms from run to run, so small differences mean nothing. Each figure is one run, in milliseconds.

| Change, added to those above it | Fault | Measure | Before | After |
|---|---|---|---|---|
| The view, with the old client | A zone pauses, at 400 jobs/s | Slowest | 814 | 720; 738 |
| | The leader is slow | p99 after 3 s | 336 | 36 |
| | Another shard's leader is slow | The same | 170 | 138 |
| The client spreads its copies | A zone pauses, at 600 jobs/s | Slowest | 2,777; 2,616 | 768; 890 |
| A leader hands over after 1.5 s | The leader is slow | p99 of the fault's third second | 323; 403 | 20; 23 |
| | Its syncs take 80 ms more | The same | 522; 667 | 141 |
| A slow follower is a reserve | A follower of the only shard is slow | p99 after 3 s, against a calm 11 to 17 | 66; 62 | 14; 13 |

The second change's gain is the view's and the client's together. I take it for the view's, since 2.7 s is a lease's time, and at 400 jobs/s no job happened to be leased there.
Ten nodes cannot show the client's gain, nor any of the changes to relays and searches.

**Near the peak the aim was missed, or could not be shown.** Confined to six cores that other work also used, the cluster's peak swung from about 1,800 jobs/s to under 1,100.

| Slowest job during the fault; on the return | A zone pauses | Loses power | Is killed |
|---|---|---|---|
| Before, at 700 jobs/s, with a calm p99 of 56 to 132 | 2,174; 405 | 886; 697 | 355; 1,346 |
| After, with a calm p99 of 200 to 470. Every value was checked. | 1,814; 1,128 | 1,636; 955 | 237; **2,402** |

None of those jobs was refused. At 1,100 jobs/s the calm seconds were already overloaded: four runs before had 107 to 3,403 refusals, and eight after had 0 to 6,250.
The worse calm p99 looked like a regression. So the old build, the new one and one that takes no node for slow ran side by side on the same cores. Their p99s by second were
134 to 967, 316 to 979 and 302 to 1,461, and a job's processor time was within 8%. That test was itself overloaded, so a small regression could hide in it.

**Left open: a restarted zone** is the worst case now. I did not trace it. Its nodes get scans and clients as soon as they listen, and here their start also takes the others' cores.
Starting each node as slow for a second or two is what I would try first.

**With relays,** on 40 nodes with 13 shards and 1,200 jobs/s on empty days, the slowest job took 2,799 and 2,978 ms before when a zone lost power or paused, and 1,408 and 840 after. The
calm p99 was 740 to 970 in the first pair and 140 to 200 in the second, so the machine explains some of that.

**An independent checker,** with its own client, cut a zone off at 600 jobs/s on 9 nodes. The slowest job took 1,528 ms, and 1,405 and 312 when the zone paused or was killed. None of its rules
was broken. With syncs of 80 ms on the leader the slowest took 1,865 ms, and waits were high for 3 s.

**Overload.** Offered 2,500 jobs/s on six cores, of which a quarter were refused, no leader moved in two runs of 15 s. Nothing here was changed to prevent that,
and the quicker hand-over could make it likelier on machines whose network shares the leader's core.

## Relays, the hub and reserves, each by itself

`WORKLOAD=ledger ROWS=0 NODES=40 SHARDS=13 REPLICAS=5 NODE_CORES=1 RATE=1200 bench/failover none`, in turn. A starved node makes larger batches, so every count falls
as the machine's load rises. These are the ranges of four runs each, for one job, and packets and bytes count both ways.

| Build | Hot leader: µs | Packets | Bytes | Each other leader: packets |
|---|---|---|---|---|
| As it is. The hub is not forced. | 220 to 444 | 1.1 to 2.2 | 1,018 to 1,378 | 2.1 to 2.8 |
| No relays | 145 to 704 | 1.8 to 10.3 | 1,489 to 3,058 | 0.8 to 3.4 |
| No reserves | 108 to 324 | 0.4 to 2.6 | 770 to 1,762 | 0.6 to 3.2 |
| The hub from the shortest beat | 129 to 193 | 0.5 to 0.8 | 928 to 1,115 | 1.1 to 1.4 |

**Relays stay.** In the runs with a calm p99 under 100 ms they cut the hot leader's packets by three quarters, its bytes by over half and its time by a third.
**Reserves and the hub stay unproven.** Reserves seem to save a fifth to a third of the leader's bytes in the calmer runs. All four runs of the hub met a starved machine, which
alone would explain their counts. Neither was removed on such evidence.

## Questions for separate machines

On one machine all nodes share the cores and there is no tunnel, so these need 200 of them. Each variant is this code with one constant changed.

1. When a zone loses power at 2,000 jobs/s, is any job refused, and is the slowest under 2 s?
2. At 2,000 and 10,000 jobs/s, what do relays (`leastNodes`), the hub (`leastShardsForHub`) and reserves (`isBusy` in `tickReserves`) each gain in the p99 and the peak?
3. Does an overload alone still move a leader? If so, its log says why: "handing a group over" means that the tunnel's share of the core was taken for a pause,
   and a follower's "won an election" without that means that the leader was silent for half a second.
4. Is a node that is merely one of the slower machines taken for slow at the peak? The header `Ration-Busy` from a node that is neither a leader nor a relay would show it.

## The thresholds in 0.6.0

A peer is **silent** if it has not answered a ping or a message for 500 ms. The first node to notice warns all others,
which then wait only 100 to 150 ms for a ping of their own. Scans and forwarded jobs move to other nodes, and the calls
that it was relaying are sent again. It loses the lease of any job that somebody waits for, and that job's home pings it
too, in case no warning comes. Its followers elect another leader once their own 500 ms are over.

For example, when a zone loses power, its shards have new leaders after about 0.6 s. By then every node avoids the whole
zone, and at 0.7 s clients send their unanswered jobs to other nodes. Leaders move back once the zone has been up for ten seconds.

A peer is **slow** if it wakes from sleeps over twice as late as the median node, plus 8 ms. Each node adds its own
figure to the messages that it sends. A slow node is [spared](../docs/architecture.md#load), relays nothing, and as a follower becomes a
reserve. It keeps the work that it already has. A restarted node counts as slow until it has built its slabs.
