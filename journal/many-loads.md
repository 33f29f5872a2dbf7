# A catalog of 730,000 loads

## The problem

200 sources that load every night make 730,000 loads in ten years. Each node kept them all in memory, twice, and each shard kept a list too. If a load landed between a charge and its scan, the job rebuilt the dataset
from its first load. That took 0.67 s after one year, and 3.5 s after three.

## What is kept where

| What | Where | Grows with |
|---|---|---|
| Each day's first load, last load and last folds, and the sources that have loaded it | Pages of 32 days, which versions of the catalog share | Days |
| Each source's totals of losses for each day | Pages of about 35 bytes a day | Days × sources |
| Whole loads, [some](#loads-of-all-days) with the pages as they were after it | Memory, for the last 1,024 loads and any that a pin may need | Nothing |
| Entries | The node's file. Memory has the last 1,024, and the place of every 256th. | Loads |
| A shard's versions | By day. It deletes a load once that is no day's last load or last fold. | Days |

A shard that has missed forgotten loads is sent only each day's first load, last load and last folds. It charged nothing under the others, so it needs none of them.

`go test ./internal/catalog -run - -bench TwoHundred`, when it had five buckets and nothing was thinned, on a busy machine:

| | 1 year | 10 years |
|---|---|---|
| A job on a year finds its pin and its notes | 4.5 µs | 4.4 µs |
| A load is checked and applied | 156 µs | 144 µs |
| A node's memory | 8 MB | 37 MB |
| Its file | 37 MB | 370 MB |
| Its start | 1.5 s | 10.7 s |

## Loads of all days

An erasure, a retirement and a load of patients or of spans each change every page. After ten years of nightly loads, the last thousand such loads kept a thousand copies of the days on every node.

| Option | Why, or why not |
|---|---|
| Keep an erasure beside the pages, and not in them | It leaves the loads of spans. |
| Keep fewer recent loads if they are wide | A load is checked against the history at the version when it began. With 200 sources that send their patients at once, a slow one would outlast the list. |
| **Drop the pages of a load that no pin can name, and make them again on demand** | Chosen |

**No result changes.** A load's pages are a function of the pages before it, the load, its feed and whether it was measured. All of those stay, and the same function makes them both times.
**No job waits for that.** Pages stay for each load from the oldest checkpoint on, and for each that was then the last of some day. Only a late reply to a commit asks for others. Every 32nd load keeps its pages too, so that reply repeats at most 31.

| `BenchmarkLoadsOfAllDays`: memory that a thousand loads keep | Before | After |
|---|---|---|
| Erasures | 365 MB | 11 MB |
| Replacements | 424 MB | 13 MB |

The earlier estimate of 0.9 MB for each was too high. A start on a year of 200 sources took 1.08 s of processor time before and 1.04 s after, in single runs on a busy machine.

**A second reading found no fault.** The function reads nothing that changes later, and copies each list and set that it alters. The first kept load always has its pages, and dropping works on a copy of the list, so older versions keep theirs.
Besides a late reply, the search for lost days and a pin that is no longer valid can ask for dropped pages. That costs only time.
On three nodes, 1,820 loads and erasures were each followed by a count that matched DuckDB's, and every old ID kept its bytes. Seven jobs waited through 70 or 1,400 of them, and six commits were held back for 70. All then gave the right rows.

## Why the log is not compacted yet

These rest on the log, and a compaction must keep each of them.

| What | What it needs | Under a snapshot at version *V* |
|---|---|---|
| A pin | The loads after the oldest checkpoint, each day's last load, and the hash of the history at that load | The view has all of these, so a snapshot of the view is enough. The hash is a chain, and goes on from its last value. |
| Deciding a load once | The outcome of every proposal, refusals too | A late copy of a commit may come at any time. Outcomes must stay, or tickets must expire before *V*. |
| Guarded changes | The version at which each subject last changed | The group's machine folds these from the log, so the snapshot must hold them too. |
| Detecting a rollback | The ID of the entry at any version that a peer may be at | Two histories that part before *V* can be told apart by a chained hash of IDs. But nobody could then find where they part, or salvage the loads of the lost one. |
| A node that is far behind | Every entry since its version | It must be sent the snapshot, and must first prove that its own history is a prefix. The chained hash at its version is gone unless every ID is kept. |
| The vault | A restore replays the shipped log | The snapshot must be shipped before any entry is dropped. |
| An audit | Every change, with its author and time | An export could no longer list the loads before *V*. That is a promise to auditors, and not a cache. |

So entries can't be deleted without giving up part of the audit and of the repair after a rollback. What is safe is a snapshot that only speeds up a start: the log stays the truth, and the snapshot names a version and that entry's ID, and is ignored if the log has another.
It needs a format for the whole view, and is not built.

A profile of the start showed that 30% of it listed every missing source of a day, only to learn whether there was one. Stopping at the first took five starts on one year's log from 11.2 s of processor time to 7.8 s, on a very busy machine.
A quarter of the rest decodes the entries. Most of the remainder copies pages for versions that nobody will read.

## What is not solved

A start still replays every entry, and a member of the catalog's group does so twice. The file kept each load's list of parcels, at about 60 bytes a bucket, until those were [thinned](thinning-the-catalog.md). An audit export lists every load.

| Set aside | Why |
|---|---|
| Replace each run of loads by a summary | Other entries need the state between the loads. If feeds trickle in, a checkpoint of the store can follow each one, and the runs are then one load long. |
| A snapshot of the whole view, written by reflection | It fits only the binary that wrote it, so the restart of an upgrade would gain nothing. |
| A snapshot with a format of its own | This is the right one. It must also serve a peer that is far behind, and the search for where two histories part after a rollback. It is not built. |
