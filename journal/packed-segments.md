# Packed segments

## The problem

24 MB of OMOP files, with 45,000 patients over ten years, took 6.1 GB on one node. 237 MB of lifetime histories passed 24 GB. There is a segment for each table, bucket and 28 days, and each had half a megabyte or more:
a tail of 2 KB on every plane, [spare room](sizes-that-prove-nothing.md) for 200 times the rows that a patient can have there, the start of every run of every day, and an index with the same spare room.

The spare room is there because a scan's time can show a segment's size, in two ways. In memory, a further page moves a scan a little, and decides which sections find room. From the disk, a longer section takes longer to read.

## Options

| Option | Why not |
|---|---|
| Sparse files | Each plane has its first rows in a page of its own, so holes save half at most. A hole is also read faster, which shows the rows. Copies, hashes and the vault would still take every zero. |
| No file for an empty segment | Whether anybody has a row in some month of 1931 may follow from one patient. |
| Less spare room in small segments | To hide a patient of *m* rows, a size must have room for hundreds of *m*, whatever the count. No noisy count gets round that, since the room must never be too little. |
| Longer periods for old years | That would also save files and memory, and with a yearly limit a year needs little more spare room than 28 days. But the 28 days are in the masks of days, the records of kept days and the shards. It is the next step if lifetime histories need one. |
| General compression | The time would follow the rows' values, and not only their number. |
| **Leave the zeros out of the file, and put them back in memory** | Chosen. It needs no noise on the disk, because reads are already hidden by a wait. |

## The rule

A segment of format 8 has no index, as lanes take over the queries that read it. It is *packed* if its planes, with their spare room, are no longer than twice that room's mean would make them.
A packed file has the header's page, and then of each plane only the bytes with rows. In place of the runs' starts it has each row's run, if that is shorter. Reading a section unpacks it.

## What time can show

1. **Memory is as before.** Sections have the same noisy lengths, and the cache, the legs and the scans go by those.
2. **Whether a file is packed** follows from that noisy length, and from public limits.
3. **The header** is one page, as before.
4. **Reading and unpacking a section follow its exact number of rows,** and none of their values. A scan that has room does so within [its wait for cold work](waiting-for-cold-work.md), whose allowance follows from no row.
5. **A scan that lacks room** reads [in legs](scans-in-legs.md), which had no wait. A leg that reads packed sections now ends its reads after the same allowance, worked out from their noisy lengths, or else after 2, 4 or 8 times as long.
   So it shows no more than those lengths did, unless the reads overrun. The allowance is for all the padded bytes at 500 MB/s, and at most about half of them are read.

**What is left** is what was left of cold work: an overrun shows within a factor of two, and the work uses the machine. One patient moves that work by about a microsecond for each section.
Copying a file to another node, which a scan waits for only after a fault, now follows the exact rows, as copying a parcel always has. Whoever lists a disk or the vault sees them too, and is trusted.

Large segments are not packed, so a dataset that streams from the disk has no further wait.

## Upgrades

Keepers must write the same bytes. So a bucket changes to format 8 at its first load with the rule `Compacts`, which a load gets once every node has release 0.6.0. Its other segments change when a load, an erasure or a cut next rewrites them.
The code that writes an index must stay for as long as a load without that rule can be applied. The code that reads one stays too, with its price: stored segments
still have it, and a stored job's noise follows from that price. Once no node of 0.5.0 can scan, the next sampler can drop both.

## Measured

Other work shared the machine. Each figure has [one bucket](one-bucket.md) too, and no slabs.

| | 0.5.0 | Now |
|---|---|---|
| 24 MB of OMOP files, 12 tables over ten years, one node | 6.1 GB | 44 MB in 1,575 segments |
| 15 million rows of `ration synth health`, all of three nodes | 4.9 GB in 7,875 segments | 515 MB in 1,581 |
| 327 MB of lifetime histories from `ration synth omop`: 5 million rows, 12 tables, 100 years, one node | Not tried | 317 MB in 15,663 |

The last took 113 s to load and 89 s to merge, since each file was written and synced in turn. Writing up to eight small files at once made that 51 s and 6 s, on a machine that was still far too busy.

Files still number 13 a year for each table and bucket, however few the rows. The catalog has one entry for each load and checkpoint, and names no segment.
