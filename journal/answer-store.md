# Where answers are stored

## The problem

Every answer's bytes went through Raft and Pebble at the job's home, so through the one leader that is home to 85% of jobs. With the
charge first, an answer exists only after its entry is committed, and can go anywhere. Promise 5 lets a job depend on no group but its
own shards, which rules out a Raft group for answers. It needs none: an answer never changes, and the ledger has its hash.

All figures are from one 32-core AMD EPYC virtual machine that other work kept at a load average of 20 to 60, with all nodes in one
process over TLS sockets and a real disk. Each is one run. Ratios are more reliable than times.

## On one node: segments and an index, or all in Pebble

`BenchmarkEngines` (519f463, removed in 1dd19c4): 500,000 records, 100 to a sync.

| Bytes a record | Engine | Processor µs | Bytes written |
|---|---|---|---|
| 300 | Pebble with its own log and blob files | 4.7 | 670 |
| 300 | **Segments, and an index in Pebble** | 5.9 | 443 |
| 2,000 | Pebble | 12.9 | 4,084 |
| 2,000 | **Segments** | 7.1 | 2,163 |

Pebble is quicker for small records, though there it neither looked for duplicates nor kept sums. Segments won on faults more than on
speed. Pebble ends the process when its log cannot be written. And one damaged block puts a whole database in doubt, where a segment
loses one record, and the index can be deleted and rebuilt.

A file for each stripe and day would need no compaction. It was not built: a sync would touch up to 256 files, and each would still
need an index of its own.

## Across nodes: stripes by hash, or by time

The cost of a write is that of its messages and syncs, some 200 µs a call at both ends together. The index is under a tenth of it. So
what matters is how many answers share a call. `BenchmarkPut`, in processor µs for all nodes together, hashing and compressing included:

| Nodes, replicas | Answers a second | Bytes | No linger | **10 ms** | 50 ms |
|---|---|---|---|---|---|
| 3, 3 | 4,000 | 300 | 476 | 118 | 73 |
| 3, 3 | 4,000 | 5,000 | 638 | 227 | 189 |
| 3, 3 | 30,000 | 300 | 228 | 50 | 47 |
| 3, 3 | 30,000 | 5,000 | 249 | 155 | 165 |
| 40, 5 | 4,000 | 300 | 1,413 | 1,057 | 756 |
| 40, 5, stripes by time | 4,000 | 300 | 1,152 | 930 | 402 |
| Median wait on 3 nodes, ms | | | 2 | 16 | 75 |

With many nodes a linger does little, since a node makes 100 answers a second and each goes to five others. That is a tenth of a core
on each. The last row of costs takes the stripe from the charge's time, `byte(k.Millis >> 7)` in place of the hash's first byte, so
that a batch shares its keepers. It halves the cost, but only with a 50 ms linger and near the cluster's peak. It also sends all of the
cluster's answers to five nodes at a time, and a one-core node would hold up its jobs meanwhile. The slowest 1% of jobs matter more
than the peak, so the hash stayed. Neither was run on separate machines. If the peak there is short, try relays that gather a stripe's
writes before changing the stripes, since that changes no stored format.

Blocks' placement gives each stripe to the least loaded node, which is a chain of dependent choices. For 256 stripes a node's load
counts only once it has its mean share. On 200 nodes each then keeps 2 to 7 stripes, and a 201st moves 14 copies of the 1,280.

## Repair

Nobody has a list of the answers, so keepers compare. Each keeps a count and a sum of key hashes for every stripe and period, at five
levels from half a second to 99 days, in the same batch as the index. Two nodes that agree exchange one short message. No clock is
read, so an answer with a wrong time is repaired like any other.

Following each peer's segments with a cursor was the other design. It was dropped on paper: every answer would be looked up again for
each peer, and a cursor must notice that its peer was rolled back.

`BenchmarkHistory`, three nodes, answers spread over a year:

| Answers | Open | Then until compared with both peers | Heap of all three | A random read | Refilling an empty disk |
|---|---|---|---|---|---|
| 400,000 | 0.15 s | 0.7 s | 54 MB | 51 µs | 4.5 s |
| 11 million | 0.12 s | 1.0 s | 54 MB | 108 µs | 135 s |

The second that passes before the comparison is the wait for the first scrub.

## Superseded blocks

They were kept for ten minutes. Now the ledger says which versions a charge can still need. The hard case is a restart: the catalog
lists every load that there ever was, and a node cannot tell a block that was rightly deleted a year ago from one that it has lost. A
number stored on each node would be gone with the disk. So a node asks once about all such days, which usually settles them all, and
counts a block as missing only on the ledger's word.

## What a node's status may leave out

The status was what the last round of maintenance found, which left out three things.

- **A stand-in's copy.** On a slow machine a write also goes to a node that doesn't keep it, and may land after Put has returned. That
  node said that all was well until its next round. A test caught it so, rarely. The status now counts such a copy before it is
  confirmed. Reading that code showed a worse case: a write that began before a drain could be confirmed after the node had been
  found empty. The node now checks its state again after the sync.
- **A refused write.** Only a failed fetch counted as a fault, and a lone node fetches nothing. Clearing the fault at the next good
  write would leave it set for ever on an idle node, and a small probe can fit where answers don't. So each round writes the refused
  records again.
- **An answer with no copy.** Finding those ahead of a read would mean walking the ledger. The read is counted and logged.

## Mistakes

- I made a Pebble iterator for each look-up. Under the race detector, where Pebble takes a stack trace for each, writes took over 20 s.
  One iterator for a batch was not enough, since it hopped between the files of answers and of sums. A batch is now sorted, and has
  an iterator for each kind of row.
- I sized the sums for a benchmark, with thousands of answers to a period, as arrays of 4 KB. At a real rate nearly every answer has a
  period to itself. Sparse rows, in files of their own, took 400,000 such answers from 12.5 s to 5.7 s.

## Stripes by writer

On 200 machines a job cost about 170 packets, and ten of them stored its answer: five calls and five replies, each with its own sync.
The table above says why a linger did not help. A node's answers had 256 different sets of keepers, so a batch shared nothing.

Now the writer picks the stripe, and keeps it for 1,024 answers. The ledger stores the number beside the hash. That has the gain of stripes
by time without its fault, since different writers use different keepers. The runs take all stripes in turn, so disks still fill evenly.
The stripe stands in the place of the hash's first byte in a record's key, so records of release 0.2.0 need no migration: their stripe
*is* that byte. A repeated write may now choose another stripe and leave a spare copy, which costs only room.

`BenchmarkPut` on 40 nodes with 5 replicas, at 100 answers of 300 bytes a second on each. One run each, at a load average of about 55:

| Stripes by | Linger | Processor µs for an answer, all nodes together | Median wait, ms |
|---|---|---|---|
| Hash | 10 ms | 1,112 | 18 |
| Writer | 10 ms | 765 | 15 |
| **Writer** | **100 ms** | **204** | 117 |

Neither change does much alone: by hash, 50 ms had given 756. No client waits for the write. A node now makes at most ten batches a second,
so 100 messages in all whatever its rate, which at 55 µs a message at each end is about 1% of a core (calculated).

The other cost was comparing. Each keeper compared with every other keeper of its stripes every 5 seconds, which is about 26 peers on 200
nodes and all of them on 30. It now takes three in that time, and at once any that went down or came back. On 30 idle nodes the packets
fell from 1,723 a second to 839 (`bench/traffic`, one run each). The price is that a copy which was missed with no fault to show for it
waits up to 45 seconds for repair, and not 5.

At 10 answers a second on a node, 100 ms gathers next to nothing: a job still cost 9.5 frames. With 400 ms between batches it cost 2.4. But a retry or a reuse through another
node waits for the write, so the gap is 200 ms, and an idle node adds none. Syncs still gather for 100 ms.

## The store in 0.6.0

Answers are divided into 256 **stripes**. Each stripe has as many keepers as the cluster has replicas, chosen among the
active nodes and spread over the zones. The node that writes an answer picks its stripe, and the ledger records that
number with the hash. A node gives 1,024 answers in a row the same stripe, so that they go in the same calls and syncs.
Answers from release 0.2.0 are striped by their hash. So is a large free answer, whose key has the time of the newest
charge that it rests on, so that a repeated question adds no copy.

| Task | What a node does |
|---|---|
| Write | Sends the answer to its keepers, and to the next nodes for any that are down, fail, or take 250 ms. With one replica, a draining node takes it only until it has seen enough active nodes up. It is stored once a majority of the replica count has synced it, in two zones if there are three or more and no zone is needed for a majority. |
| Read | Asks the keepers, itself first and another every 25 ms, and then all other nodes. |
| Repair | Compares counts and sums of keys with the other keepers, by period of time, and fetches what it lacks. It takes about three keepers every 5 seconds, and at once any that has returned. |
| Move | Offers an answer that it doesn't keep to its keepers, and drops it once all of them have read their copies back. |
| Scrub | Reads every answer from the disk when it starts, daily and when it finds a file gone or replaced, and fetches again any that is damaged. |

A node gathers writes for up to 200 ms before it sends them, and for up to 100 ms before it syncs them. Only a retry or
a reuse through another node waits for that.

| Under `answers/` | Holds | If lost or damaged |
|---|---|---|
| `format.1` | Nothing: its name gives the format | Made again |
| `folder.N` | Nothing: its random number shows a running node that the folder is still the same | Made again |
| `*.answers` | Records in order of arrival, about 32 MiB a file. A file that is a quarter dead is rewritten. | Fetched from the other keepers |
| `index/` | A Pebble database: each key's place, in order of time, and the sums | Rebuilt from the records |

| Part of a record, big-endian | Bytes |
|---|---|
| A marker, a CRC-32C of the rest, and the length | 12 |
| The key | 40 |
| The encoding: plain, or zstd for an answer of 1 KB or more | 1 |
| The answer | The rest |

### Finding lost answers

The ledger has every stored answer's key, so the cluster checks its answers against that list, for each status and each
removal, and once a minute.

1. Each shard keeps a count and a sum of its answers' keys for each period, from half a second to 99 days. So does each
   node, for its intact copies.
2. One keeper speaks for each stripe. Where their sums add up to the ledger's, they have every answer of that period.
3. Where they don't, the check goes on to shorter periods. At last it asks all nodes for single answers, and remembers
   the result until either sum changes.

So the work follows what has changed, and not the number of answers. `ration status` gives the number of answers that no
node has, and the cluster is not healthy until they are back or
[a steward acknowledges the loss](../docs/recovery.md#every-copy-of-some-rows-or-answers-is-lost). A removal runs the same check
without its node. A read of such an answer gets 503, and counts in `ration_answer_reads_failed_total`.
