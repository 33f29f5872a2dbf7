# What a load costs on segments

## The problem

Release 0.3.0 applied the limits once, on the steward's machine, and built each block once. Now every keeper applies the load itself. So 60 million visits took about twice as long on three nodes, the first job waited for the slower keepers, and feeds queued behind a backfill.

All runs here were on a 32-thread machine at a load of 80 to 900. So processor times are the better guide, and even they are about twice those of a quiet machine.

## Where the time goes

These are processor seconds for 60 million visits from Parquet, with `days_per_year: 24`.

| Step | Who | Before | After | Least that it could be |
|---|---|---|---|---|
| Check, spell and hash the IDs | The command | 23 | 9 | 2, for one SipHash a row |
| Decode Parquet, code the values, sort by day, upload | The command | 47 | 47 | About 10, if numbers were not turned into text and back |
| Cut the uploads into parcels, and store those | Each node, for its share | 14 | 14 | 2, to hash and write 1.3 GB |
| Number the patients, and apply the limit on days | Each keeper | 17 | 18 | 6, at one miss of the cache for each row |
| Describe the rows for the guards | Each keeper | 4 | Under 2 | |
| Choose rows, build and write the segments | Each keeper | 13 | 13 | 3 |

The last column is an estimate. No step stands out, and three keepers do the last three steps each. So with three copies the nodes used about four times the processor time of 0.3.0's, until [a second pass](#a-second-pass).

These are all runs of that load on three nodes, in seconds. Release 0.3.0 took 35, 33 and 26. This design took 67 before the changes below, 54 after most of them, and then 40 and 36. The machine grew quieter meanwhile, so that fall is not their gain.

## What changed

| Change | What it gained by itself |
|---|---|
| An ID that differs from a checked one only in its digits is not checked again | The command's time fell from 70 s to 57 s. |
| A day's ranks are summed column by column | Over half of the 4 s above |
| A bucket admits one run while it stores the last | No processor time. The longer stage has 59% of the work, so it can gain up to 1.7 times with cores to spare. This machine had none. |
| Maintenance lists the files of each derived state once, and rests in proportion to its work | The nodes' time for 200 loads fell from 29 to 34 s, to 16 to 21 s. |
| A trial's tallies travel in gob and not in JSON | Ten years of one bucket are read in 2.1 ms and not 9.1. One day takes 76 µs and not 7. |
| A small load passes all queued large ones but the first | A feed waits for one part of a history, and not for all. It still waits for that one. |
| A few late rows are spliced into a large day | See below. |

## A second pass

On an idle machine with 32 threads, the 60 million visits took 19 to 21 s, against 6 to 12 s in release 0.3.0.

### The roofline

| Limit | For that load on three nodes that share one machine |
|---|---|
| The disk, which synced about 1.2 GB a second | Three copies of the parcels. At 23 bytes a row that is 3.4 s, and at 18 it is 2.7 s. The segments are synced after the commit. |
| The processor | An estimated 0.15 µs a row in the command and 0.2 µs in each keeper. That is 45 s in all, or 1.4 s on 32 threads. |
| The order of the steps | The command must read the whole file before it knows a day's rows, and a trial needs all parcels. So reading, syncing and applying add up to about 4 s. |

Release 0.3.0 syncs only finished blocks, and applies the limits once. While every keeper applies the load, this design can't use less processor time than that.

### What changed

These figures are from profiles of a busy machine, so each is good to about a quarter. "Node" is one keeper's seconds for 11 million visits, of 10.1 at first. "Command" is for 10 million rows of CSV and as many of Parquet, of 15.4 at first.

| Change | Where | Before | After |
|---|---|---|---|
| Short texts of any small column are recalled by two masked words, in a loop of their own | Command | 3.6 | 1.9 |
| Padded IDs follow a model too | Command | 1.3 | 0.45 |
| The spill is written and read column by column, and rows that come in order of day are not grouped again | Command | 2.9 | 1.6 |
| Booleans go through a dictionary, and a decimal only gets its point | Command | 2.2 | 1.65 |
| Visitors take 24 bytes, lists are used again, and look-ups and merges don't branch on hashes | Node | 3.4 | 2.8 |
| Kept rows move within the memory that they came in | Node | 0.64 | 0.40 |
| A segment shares the lists that need no change, doesn't sort sorted rows, and transposes with vectors | Node | 1.45 | 1.1 |
| Ranks are hashed in a loop without a call | Node | 0.49 | 0.32 |
| A parcel's codes take bits and not bytes | Node | 23 bytes a row | About 18 |
| Reading, admitting and storing are three stages, and a large load writes each run as soon as it is idle | Node | Stages of 3.9 and 2.1 | 1.4, 2.2 and 1.9 |
| Uploads widen by the speed of the first | Command | Four rounds until 16 are in flight | Two, by calculation |

### Results

These are all runs of `bench/load` for the 60 million visits on the idle machine, in seconds.

| Build | Load | Processor, command | Processor, nodes |
|---|---|---|---|
| Release 0.3.0 | 11.9, 7.4, 7.5 | 90, 83, 88 | 42, 32, 33 |
| The first eight changes (9b9f74d7) | 13.0, 11.1, 10.6 | 47, 44, 44 | 183, 148, 139 |
| DuckDB's import | 5.8 to 6.4 in six runs | | |

That build read the file in 1.2 s, waited 3.5 s for the disk, and applied the load in 5 s on 20 threads. The last three changes followed from that, and have not been timed on an idle machine.
On the busy machine, 11 million visits took 45, 42 and 42 s of processor time in all before this pass, 34, 34 and 32 s after it, and 23, 20 and 20 s in release 0.3.0.
Those loads lasted 11.6, 8.1 and 8.6 s before, 8.9, 8.0 and 9.2 s after, and 10.8, 5.9 and 7.8 s in 0.3.0. So **a large load is still slower than there.**

### A third look

One keeper took 48 s of processor time for the 60 million visits, at a load of about 150, and allocated 23 GB. Admitting took a quarter, storing a quarter, and reading and cutting uploads a seventh each. No function of Ration's own had over 5%.

| Two runs each, in turn, at a load of 100 | The node's user time, s | Its system time |
|---|---|---|
| As it was | 34.6; 35.6 | 14.1; 14.7 |
| Four running maxima in the checks of codes (kept) | 32.3; 34.3 | 13.2; 11.8 |
| `GOGC=400`, to collect less often | 35.4; 33.6 | 19.4; 20.0 |

So the gap stays. On one machine it is the second and third keeper's work, and only [applying a load on fewer keepers](#set-aside) would remove much of that.

### Parts of a history

A part names a few thousand of a bucket's patients in each of 130 runs, so nearly every look-up missed the cache. `go test ./internal/bucket -run - -bench InParts -benchtime 1x -cpu 1 -runs 40` admitted its 120 parts in 9.7 s of processor time.

| Change | Before | After |
|---|---|---|
| A load keeps the numbers of up to 32,768 patients whom it has named | 2.9 s | 0.9 s |
| A page of masks is copied in stretches | 1.7 s | 1.4 s |
| The masks of 32 visitors are touched together before each is decided | 3.7 s | 2.6 s |

By mistake, that benchmark first gave all parts the same patients, who were then at the limit on days for ten years. A part took 3.6 s and not 0.1, since each run read the masks of all others. That cost remains.

### Copies on a large cluster

On 200 machines of one core, the cluster was healthy only 57 s after that load. Each bucket had 37 further holders, and all of them fetched its parcels and then its segments from its three keepers. That is the likely cause, but no profile confirmed it.
Now further holders leave a large load's parcels alone, since only keepers apply loads. They fetch segments in a random order, and ask eight of each other before a keeper. Each file is checked against its hash as before, and no such copy counts towards a majority.
In a simulation of 60 nodes the keepers then read 44 MB to send, and not 147.

## Late rows in large days

One row for each of 64 days, which had 450,000 rows of 256 columns each, took 9 to 14 s to commit. The trial decoded all 29 million rows, and the merge built them again.
With [additions](first-history.md#rows-beside-the-segment) the trial reads only the patients and the sources, and the commit took 2 s. But a count then still had no answer within 10 s, because of the merge.
So a day that gains under one row in 64, all of new patients, is now spliced: the stored rows are copied bit by bit around the new ones. The count was then exact 5 s after the append began, and the node had used 6 s of processor time.
A late row of a patient who has one on that day already still has the whole day built again.

## Set aside

| Option | Why |
|---|---|
| Only a majority of the keepers applies a large load, and the others copy its files | It would save a third with three copies, and two fifths with five. But jobs go to any keeper, and would have to know which ones have the load. |
| Let a feed commit during a backfill's trial | The feed changes kept days and patients' numbers, so the trial would have to run again. |
| Give the coder Parquet's numbers as numbers | About a quarter of the command's time. Every rule for bad values reads text, so it needs a second path through all of them. |
| Send uploads in bits too | A body could then decode to 26 times its size, and a node reserves six. |
| Count a patient's days in a fixed window, run by run, in place of `gather` | It would overlap the cache misses too, but it is a second statement of the limit on days. Touching the masks first changes no verdict. |

## The figures of 0.4.0

The file has 60 million of `ration synth`'s visits, and `days_per_year` is 24. Three nodes with three copies, and the
command, share 16 cores of [the benchmarks' machine](../docs/performance.md#how-the-figures-are-taken). DuckDB runs
`CREATE TABLE AS` into one file. Each release ran three times, in turn.

| | Release 0.4.0 | Release 0.3.0 | DuckDB |
|---|---|---|---|
| The load | 13.8 to 16.5 s | 7.8 to 8.4 s | 7.7 to 10.5 s |
| Until a count of all days is answered | 15.2 to 17.6 s | 7.9 to 8.5 s | |
| Processor time of the command | 44 to 46 s | 67 to 74 s | |
| Processor time of all nodes | 145 to 188 s | 28 to 31 s | |
| Peak memory of the command; of a node | 0.9 GB; 3.1 GB | 0.7 GB; 1.5 GB | |
| Appending three days afterwards | 0.3 to 0.4 s | 0.5 s | |

In `NIGHTS=2 bench/feeds`, none of the 1,200 loads failed, and each node wrote 150 MB for a night.
