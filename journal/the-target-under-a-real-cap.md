# The target under a real cap

The target is 20 million patients and 5 billion rows on 200 nodes of one core and 4 GiB, under the cap (10, 10⁻⁷) and with a vault. It makes 40 bucket groups, each with 500,000 patients and five holders.
So 50 cohort jobs a second need 10 scans of a bucket a second from every node.

## The questions for separate machines

On one machine, a node with one core served 12 such scans a second, but the system's cache had room for all of its files, and its core had AVX-512.

1. What does one group of five real machines serve, when 4 GiB must hold the slabs, the columns and the system's cache? Five machines answer that.
2. Do 5 billion rows load into 200 machines with a vault, while each builds slabs, with no machine lost?
3. What do 50 and 100 cohort jobs a second get there, when a job holds on 40 shards that each wait for the vault? How long does a study take?
4. What does a zone's loss and return cost, and does the audit pass after its power cut?

## One group

Five machines with 470,000 patients in one bucket served 43 jobs a second at their peak, and 25 with a p99 of 689 ms. Nearly all columns that jobs read stayed in memory. Circuits took 62% of a core, and delays 18%. A study took 8.5 s.

## The first run on 200 machines

It was of ea9ff1a0, with 40 shards of five, and a vault on twelve more machines. A fifth of the nodes lost 20% to 50% of their core to their host, even when idle.

**The load did not finish.** After 13 minutes, 36 of its 60 parts were in, and the vault had stopped answering in time. Jobs then ran on those rows, so no value was checked. These faults showed, and none had on one machine.

| What was seen | Cause | Mend |
|---|---|---|
| The vault was out of reach for minutes. | The nodes had 1,600 writes open, and listed 170,000 files again and again. | [A window on bulk calls](swamping-the-vault.md) |
| A load of two minutes failed after two short stalls. | The client's 30 s for retries ran on while a node worked. | They start again after long work. |
| Nine nodes were still applying loads ten minutes after a checkpoint had them. | Only a committed load's trial gave way to a checkpoint. | Every trial does. |
| One zone led all 41 groups. | Leaders were spread only over nodes. | They are spread over zones too. |
| When a zone returned, jobs took up to 49 s. | Not traced. On one machine, a restarted node that was building its slabs held jobs up for 1.9 s. | Such a node counts as slow, and that fell to 0.2 s. |
| Jobs took 2.2 s at the median, at 10 a second, on nodes that were 17% busy. | A job waits for the slowest of 40 leaders, and for its write to the vault. The ledger took 0.2 s on one shard, 0.4 s on ten, and 1 s on all. | None |

The vault's MinIO, with no parity, also lost some records whose writes had been cancelled. The nodes noticed, and stopped those shards until `ration vault rebuild`. The next run spreads the files over separate servers instead.

## The second run

It asked questions 2 to 4 again, after those mends, on hosts that were much calmer. [The manual](../docs/performance.md#many-machines) has its figures. All 60 loads of f0a8346d went in at their first try, and no machine was lost.
My first three replays were void: a second dataset had the name `visits`, so the mix's queries of that table went to it, or were refused.

**Spared nodes starved some groups.** At 50 jobs a second the p99 was 34 s in one run and 6 s in the next, while most nodes were a quarter busy. Each job sends a round to 40 shards, so the hot leader counted as busy,
and 43 leaders and relays took no scans. Those are not spread evenly over the groups. A spared holder is now offered a scan when every other holder has two for each core, and takes it if it has none.
With that, and the other changes of the half hour between the two builds, the p99 was about 1 s in three runs.

**At 100 jobs a second the cluster answered 32 to 48.** About 20 nodes had queues of 150 to 300 scans, and most had under ten. So the slowest groups set the pace. Those nodes' processes got 61% of their cores, and a seventh of that went to slabs that were not in memory.
The window admits 64 jobs on each of 200 nodes, so all were charged at once, and nothing was shed. To try next:

- Let a spared holder share a long queue, and not only take a scan when it is idle.
- Hold jobs back before their charge while their last scans met long queues. A node's own queue won't do, since most nodes have none.
- Give slabs the memory that plain scans leave unused.

**Twice the peak of small jobs was not measured.** At 8,500 a second for 10 s, 31,861 requests failed in the sender with no reply, probably at its limit of 20,000 open files. Thirty got 429. The p99 was under a second again 13 s after the rush.

**A zone's return costs as much as its loss,** and I did not trace why.
