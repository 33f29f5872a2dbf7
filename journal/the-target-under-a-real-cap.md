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

It asks questions 2 to 4 again, after those mends.
