# Judging a node by the work that it finishes

## The problem

An independent checker found three nodes that looked well and held up a whole cluster of 0.3.0.

| Fault | Effect | What was trusted |
|---|---|---|
| One node's disk hangs | 10 of 60 paid jobs had no answer after 316 s. | The node's word that it was still working |
| One of 24 nodes restarts on a read-only disk | 1,855 jobs/s fell to 105. | A relay's pings |
| A leader stops for 45 ms in every 50 | 1,196 jobs/s fell to 272. | That a pause under 100 ms is harmless |

Two things limit any cure. A charge pays for the time of one scan, so an analyst must not be able to have a job scanned twice. And an
overload looks much like a fault, but moving leaders or repeating work makes it worse.

## Scans

| Option | Verdict |
|---|---|
| End a lease or a call after a fixed time | Calls did this, after 30 s and 120 s. An analyst may ask for a scan of 60 s, and so could have it repeated. |
| End it when the job itself makes no progress | An analyst can starve a long job of their own with short ones, since those go first. |
| **End it when no scan on its node has finished a slice for 30 s** | Chosen. More load only makes more slices end. |
| **Wait for a disk only while a read advances** | Chosen too, since it acts in 4 s and repeats nothing. |

A read runs on its own goroutine, a megabyte at a time. When it stalls, the scan leaves the block out as it would a damaged one, and another holder
reads it. Until some read ends, later scans wait for none. They still start up to 64, because otherwise one bad file would switch the disk off for good.

**Why an analyst gains no second scan.** A block that is left out was not scanned. A job or a call moves only after 30 s in which its node ran no
scan at all. A scan that has begun waits only for cores and memory that other scans hold, for its user's share, or for a fault. A job that waits before its
scan, say for memory that slow clients hold, can be given back, and it then never begins on the first node. So the time of two scans is seen only after a fault.

The price is that one scan which hangs alone, away from the disk, on a node whose other scans go on, is not noticed. No such hang is known. A disk that
is very slow but keeps delivering is also waited for.

The answer store needed no change. A write asks one more node every 250 ms, and a read every 25 ms. A test now shows that with keepers that only answer pings.

## Relays and hubs

| Option | Verdict |
|---|---|
| A node that cannot serve says so, or stops answering pings | That is its own word again, and misses a node that hangs while it starts. |
| Blame the relay for a call with no reply | Many calls rightly wait, and a slow leader would be blamed on every relay. |
| Use a relay until a probe fails | Each sender would lose 300 ms of messages for each shard, and resend them up to 4 s later. |
| **Use a relay only while probes come back** | Chosen. It costs at most two probes a second for each relay that a sender tries. |

A probe is a message that the sender addresses to itself, so a relay of 0.3.0 passes it on unchanged. When all relays fail at once, senders keep to the one
that worked last, because the cause is then an overload or an election.

## Leaders

[The first design](slow-leader.md) counted gaps of over 100 ms between ticks. A lower threshold would not do: a ticker of 50 ms can stay in step with a processor quota, and
any fixed threshold is crossed first by the leader when all nodes are loaded. Each node now measures a number, its delay: how late it wakes from sleeps of random length,
plus the time of a sync. Both count only in the proportion in which the process's cores were unused, so a leader that is merely busy does not look paused. A leader hands over
when its best second of the last three is over twice the worst of most followers, plus 8 ms.

Stopping for 45 ms in every 50 should give 0.9 × 22.5 = 20 ms, and the node measured 21.

## Slow links

With a round trip over a second, elections were won, and Raft then deposed the winner for hearing from no majority within a second. A new leader now waits as long
as its votes took before that clock starts. In the simulation this alone mended 0.6 s each way, but only 4 of 6 clusters at 0.9 s and 1 of 6 at 1.5 s. Two more
doublings of the pause between campaigns mended 1.5 s. The last failures ended when a candidate that was handed the group waited as long as any other may.

## Measured

One or two runs of the checker each, on a machine of 32 cores whose load from other work was about 60. Rates swung sevenfold between runs, so compare only within a cell.

| Fault | 0.3.0 | Now | Control: the node is killed, or pauses for longer |
|---|---|---|---|
| Hung disk | 21 of 60 jobs unanswered after 21 s | All answered at the first retry, 3 s after the unlock | The same |
| Idle relay, 1 shard: jobs/s before and during | 2,045 and 93 | 550 and 559; 3,777 and 3,443 | 2,452 and 2,011 |
| Idle relay, 8 shards | Not run again | 315 and 650; 914 and 1,008 | 1,069 and 2,064 |
| Throttled leader: jobs/s before, and from 15 s on | 1,598 and 281 | 1,182 and 948; 1,614 and 1,480 | 1,155 and 1,561 |

Three nodes on two cores, under 600 clients for 40 s, handed nothing over.
