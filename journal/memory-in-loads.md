# A node's memory while a history is loaded

## The problem

[Five machines of 4 GiB were lost](200-machines.md#five-billion-rows) while 5 billion rows were loaded, and their logs went with them. A history in 200 parts at once had stalled, and its two fixes were untried.

## The method

One group's share is 125 million rows of 500,000 patients, in three tables and ten years. I sent all of its parts at once to three keepers, each with two threads and `memory_mib: 3900`.
One keeper was stopped for 240 ms in every 320. The machine's load was 120 to 900, and each figure is one run.

This differs from the full target. The share lies in five buckets and not one, so its segments have more padding: 2.8 GB in all, against 2.2. And a trial waits for one group, and not for the slowest of 40.

## What held the memory

| Cause | Seen in a heap profile | The rule now |
|---|---|---|
| The catalog keeps the days as they were after each of the last thousand loads, and a part copied all ten years. | 230 MB after 263 loads, on every node | Months that a load changes alike share one page. A part takes 3 pages, and not 115. |
| Each state after a large load has its own copy of the kept days, of about 120 MB. Every checkpoint had five such states, and a sixth in its manifest. | About 600 MB on the slow keeper | A bucket has three earlier states over all checkpoints together. A record that has a file leaves memory once a later one replaces it. |
| Each state of each bucket could hold a million unmerged rows, at four bytes a value. | 498 MB | A node's buckets share the room for such rows, and their values are packed into bits. |
| A slow keeper went on applying loads that a checkpoint had merged meanwhile. | Part of the two rows above | It gives that work up within a second, and starts from the checkpoint. |
| Every parcel was written at once, also after its sender had given up. | 165 MB of received calls, and 959 threads | A node writes 32 at a time. It then had under 100 threads. |
| If all keepers failed a trial, the load's node tried the bucket itself. Calls that fail at its own end fail for all 40 buckets, whose kept days take 5 GB. | No. I found it by reading, and a test shows the fallback. | A large load stays with the keepers while any of them is up. |
| The collector let the heap and the columns fill seven eighths of a machine, which leaves a small one 490 MiB. | No | It leaves at least 768 MiB, or a quarter of less than 3 GiB. |

Only the fallback could take far more than a machine has, so it is my best guess for the lost ones. Nothing confirms that.

## Results

| Parts | Build | Peak memory in MiB: a fast keeper; the slow one | Largest live heap, with 244 of ballast | Peak disk, MiB | Loaded; healthy, s |
|---|---|---|---|---|---|
| 20 | Before (28aea9f5) | 2,607; 2,946 and rising when I stopped it | 1,391; 1,677 | 6,344 | 171; not by 228 |
| 20 | After (f9fe5c10) | 2,181; 1,744 | 1,137; 1,000 | 4,976 | 159; 264 |
| 200 | Before, stopped after 263 of 600 loads. The keeper was slowed only from the 195th. | 2,542; 3,082 | | | |
| 200 | After, but without the packing | 2,024; 2,895 | 1,151; 1,355 | 7,441 | 496; 616 |

No load failed in the two later runs. In each, a count or a sum of every table was within its interval of DuckDB's.
So 200 parts at once work for one group, but take three times as long as 20. The disk is now the tighter limit: during a merge it has the old segments, the new ones, the parcels and the unmerged rows.

## Left alone

- An erasure also covers all days, and after years of nightly loads no two months are alike. That memory was [freed later](many-loads.md#loads-of-all-days).
- The kept days of the newest state stay in memory, and grow with a node's patients.

## A tenth less on the disk

A node holds 2.2 GB at the full target, and the aim is 2. I found no cheap tenth. These are calculations, and none was built.

| Option | Would save | Why not |
|---|---|---|
| A byte for each kept day, in place of four for each patient and run | About 3% | It doesn't reach the aim. |
| One source for each patient, in place of one for each row | 4% with 20 parts | A patient may have rows from several sources, so both layouts would be needed. |
| An index with no further columns | About 10% | A filter on a code and a value would read all rows again. |
| Less padding after each plane | Up to 10% | The padding makes a segment's size, which no job pays for, tell little. |
