# Trying the new rules for disks and slow nodes, and the upgrade from 0.3.0

A trial that was separate from the work on [the rules for disks](disks.md) and [for slow nodes](judging-nodes.md) used them from the manual, on real processes.
Clients sent jobs throughout, and kept every reply. Afterwards up to 5,000 jobs were retried and compared byte for byte, and both verifiers checked an export against all the answers.
The machine was shared, with a load of 30 to 400, so the times are rough.

## Faults

| Input | Got | Now |
|---|---|---|
| One node's syncs take 12 ms longer than its peers'. | It handed over, and the cluster was then unhealthy for as long as jobs ran. Removing any other node asked for `--lose replicas`. | Being slower than the peers is a warning. Only a delay of over 0.1 s is a problem. |
| The only copy of a block takes 5 s to open. | The scan failed. Release 0.3.0 answered. | Blocks that no node has read, after some read stalled, are asked for once more with 20 s of patience. |
| The disk of `blocks` goes away during loads. | In 3 tries of 3, the node wrote a block into the mount point before it noticed. It then took that file for an earlier release's data, and served. | Once the folders are labelled, only a label counts. Those first files are still written. |
| One node takes 1 s to open each block. | A job of 30 days takes 27 s, and the status is healthy. | A known issue |
| The `ration` command of 0.3.0 corrects a day, or repeats an append, through an upgraded node. | Nothing is loaded. That command takes a reply whose known fields are all zero, beside a new field, for another server's. | An upgrade step |

**Why the last resort shows no scan's time twice.** It asks only for blocks that no reply has counted, and only after a disk has stalled. Before, the whole scan failed and was repeated.

| Option for slow disks | Verdict |
|---|---|
| A node grows more patient once a stalled read has ended. | Every job would then wait for one slow disk, though good copies exist. |
| Wait without end for the last copy. | If that disk hangs, the job stays there after the other holders return. |
| Pass over a disk whose reads are all slowish. | It would mend the known issue. But when every disk is overloaded, each scan would start reads on all holders and add to the load. Not built. |
| **A second round, with more patience** | Chosen. It changes only scans that would have failed. |

## What held

| Trial | Result |
|---|---|
| Rolling upgrades from 0.3.0 on 3, 5 and 24 nodes, with 4, 6 and 8 shards, under (10, 10⁻⁷) and 24 days a year, with loads and 15 waiting jobs | 3,271 answers kept their bytes, and none took over 0.3 s. Afterwards a patient count cost a thirty-first as much, and receipts had slices. As the changelog says, answers with picked rows were not reused, and one waiting job with picked rows and an `error` was cancelled. Its reply does not say why. The load was too light to show that relays were in use. |
| Two nodes go back to 0.3.0 half way, and forward again. | Healthy within a second of each start |
| Twelve removals with one replica, under load | No answer was missing. Some jobs waited 5 s, once in each run. |
| Replicas raised to 4, 5 and 7, with a disk lost in each raise, and then three at once | Healthy within 2 s of each order |
| 30 kills, pauses and wipes just after an upgrade with 56,000 answers | No false report of a loss. A true loss of all answers was then reported. |
| Temporary disks with marks that are missing, swapped, empty or garbled | Healthy within a second |
| Two or three nodes with temporary disks restart together on mount points, for each folder. | They recover once the disks are mounted. Answers that all three had stored on the mount points of `answers` are hidden by that, and reported as lost. |
| `ration up` on a folder whose data and marks are gone | Nothing is founded. |
| Syncs that are 5 to 20 ms slower on four of five nodes | No shard changed its leader in 50 s. |
| A hub that cannot open its data, on 24 nodes and 12 shards | 1,249 jobs a second before, and 1,494 during. Profiles showed that hubs were in use. |

[The outside checker](outside-check.md) ran its storms, upgrades, rollbacks and lost disks. It found the known issues of one ID for two requests and of a snapshot with memory.
Once in 5,401 jobs it saw a question paid for again. That job was sent while its node was cut off, which probably left the earlier answer unreadable there.

**A test had lost its trigger.** Giving all of the checker's nodes `disks: temporary` made the idle relay of two scenarios begin a new mark and serve.
So the figures for 8 shards in [judging-nodes.md](judging-nodes.md) may be of a sound relay. With a lasting disk on that node, the rate was 627 jobs a second before and 1,028 during.
