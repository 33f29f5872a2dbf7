# A catalog of 730,000 loads

## The problem

200 sources that load every night make 730,000 loads in ten years. Each node kept them all in memory, twice, and each shard kept a list too. If a load landed between a charge and its scan, the job rebuilt the dataset
from its first load. That took 0.67 s after one year, and 3.5 s after three.

## What is kept where

| What | Where | Grows with |
|---|---|---|
| Each day's first load, last load and last folds, and the sources that have loaded it | Pages of 32 days, which versions of the catalog share | Days |
| Each source's totals of losses for each day | Pages of about 35 bytes a day | Days × sources |
| Whole loads, each with the pages as they were after it | Memory, for the last 1,024 loads and any that a pin may need | Nothing |
| Entries | The node's file. Memory has the last 1,024, and the place of every 256th. | Loads |
| A shard's versions | By day. It deletes a load once that is no day's last load or last fold. | Days |

A shard that has missed forgotten loads is sent only each day's first load, last load and last folds. It charged nothing under the others, so it needs none of them.

`go test ./internal/catalog -run - -bench TwoHundred`, with five buckets, on a busy machine:

| | 1 year | 10 years |
|---|---|---|
| A job on a year finds its pin and its notes | 4.5 µs | 4.4 µs |
| A load is checked and applied | 156 µs | 144 µs |
| A node's memory | 8 MB | 37 MB |
| Its file | 37 MB | 370 MB |
| Its start | 1.5 s | 10.7 s |

## What is not solved

A start still replays every entry, and a member of the catalog's group does so twice. The file keeps each load's list of parcels, at about 60 bytes a bucket. An audit export lists every load.

| Set aside | Why |
|---|---|
| Replace each run of loads by a summary | Other entries need the state between the loads. If feeds trickle in, a checkpoint of the store can follow each one, and the runs are then one load long. |
| A snapshot of the whole view, written by reflection | It fits only the binary that wrote it, so the restart of an upgrade would gain nothing. |
| A snapshot with a format of its own | This is the right one. It must also serve a peer that is far behind, and the search for where two histories part after a rollback. It is not built. |
