# What a load makes cold

## The problem

A segment's file is named by its hash, and a node keeps columns in memory by that name. A load wrote a new file only if it changed a row. So the next job was slow only then: it read the columns again, or was sent to a keeper
while the other holders copied the file. If a load had one patient's late rows, that showed whether they were kept. If one patient was erased, it showed each table and period in which they had had rows.

## The rule

**Every entry in the order of loads gives a new file to each segment in its range, in every bucket, and to no other.** The range is public:

| Entry | Its segments |
|---|---|
| A load of any kind, corrections and deletions too | Those of its table that have one of its days |
| An erasure | All, of every table |
| A retirement | In every table, the one that it leaves with only some of its days |
| A reclaim | None |

The segment's header holds a *stamp*, which is made from the entry's random ID and seed. So the file has a new name even if its rows are the same.

## Why nothing else follows from the rows

| What a job can find cold | It follows from |
|---|---|
| A column in a node's memory, the header, the arrays of a table of patients | The file's name. Each belongs to one copy of one file. |
| The system's cache of the disk | The same, since a new name is a new file. |
| Which holders can scan before they have copied the checkpoint's files | Which names are new |
| A running total | The catalog's last load of its days, as before |
| Other days, through `days_per_year` | Nothing. The limit drops only the load's own rows, and never a stored one. Scans don't read the record of kept days. |
| Other days, through a correction | Nothing. A correction removes only rows of its own days. |
| Other tables | Nothing. They share the patients' numbers, but a segment keeps the bound on those that it was written with. |

An earlier file's name could come back only with the same stamp, which has 64 random bits. Every keeper has the stamp, also in the trial, so all still compute the same bytes.
No format changes: the header already had those eight bytes, and they were always 0.

**What is left.** A load can also make a file warmer, in the system's cache, by reading it. A search for keys, a reclaim and a dry run read segments that they don't rewrite, and skip one whose days have no row in the bucket.
That can show an empty segment, which is a case of [the leak of sizes](reading-only-paid-days.md). The time of a commit or a checkpoint also follows the work before it, and is taken to be public.

## Options for an erasure

| Option | Verdict |
|---|---|
| Rewrite only the patients' segments, and drop all of the dataset's columns from memory | The system's cache and the holders that lack a file would still show which are new. |
| Warm the new files before they are used | The same, and it needs twice the memory. |
| **Rewrite every segment** | Chosen. A day without the patients' rows is copied bit by bit. A list of a few thousand patients [rewrote most files anyway](erasure.md#what-is-rewritten). |

## What it costs

One node with four threads had ten years of three tables, with 60 million rows in 1.8 GB. The loads went to the largest table alone. Each figure covers the command and its merge.
The machine's load was 170 to 830, so these are the node's processor seconds. Every run is given.

| | Seconds before | After | MB written before | After |
|---|---|---|---|---|
| A night's append over three days | 0.5; 0.4 | 0.5; 0.3 | 7; 8 | 8; 7 |
| One day's rows, in an append that covers a year | 0.6 | 1.1 | 7 | 91 |
| Erasing one patient | 1.0; 1.4; 0.8 | 11.7; 11.7; 10.8 | 38; 90; 28 | 1,785; 1,780; 1,778 |
| Erasing 100 | 13.7 | 16.3 | 1,303 | 1,778 |
| Erasing 1,000 | 19.8 | 20.3 | 1,764 | 1,775 |

The other holders and the vault copy what is written. A [rollback](regaining-loads.md) that loses a small erasure now has all segments to regain, as it had after a large one.

**I overlooked one cost at first.** An erasure does its rewriting in its trial, while jobs go on. But a checkpoint of earlier loads discards a trial's state. So an erasure just after a night's load was applied again after its commit,
and every job waited for that. Such an erasure is now tried once more before its commit. With 0.8 GB of rows, the slowest job beside it took 3.5 and 11 s before that change, and 0.15 and 0.16 s after.
Jobs still wait if that checkpoint comes only after the trial, or if their keeper is slower than the first to finish.

No code of a scan changed. The four scans of the standard mix took 7.7, 7.1 and 9.8 ms on one warm bucket before, and 10.2, 7.4 and 9.8 after, in turn on that busy machine.

## The first job

Until a load is merged, a job on its days can wait while a keeper applies the load and builds its segments in memory. That was [mended later](waiting-for-a-tick.md), in none of the ways below. These are medians of 300, in three runs of `BenchmarkFirstScanAfterALoad`, for one day of a bucket with 11,000 rows a day.

| Milliseconds | An empty load | A load of one new patient |
|---|---|---|
| Applying | 0.78; 1.08; 1.24 | 1.87; 2.31; 2.76 |
| Building | 1.78; 2.54; 2.91 | 2.44; 3.27; 3.83 |
| Building, if every day of a short load is sorted again | 2.75; 2.32; 3.14 | 3.11; 2.49; 3.31 |

Each keeper does that work once, unless it restarts or the merge is over ten seconds late. So an analyst gets about one reading from each keeper, and a load of many patients takes these steps in any case.

| A way to end it | Why it was not built |
|---|---|
| Do the same work whether or not a row changes | The table's last row is that, for sorting. The record of kept days and the list of patients take steps too, and so does each shortcut for a long load. Even work would still be paid for by nobody. |
| Jobs pin only merged loads | A load is confirmed once every job will see it, so each would wait 1 to 30 seconds for a checkpoint. A history whose parts are sent in turn would be [written again for each](first-history.md#rows-beside-the-segment). |
| A charged job waits for the checkpoint | Most jobs read the newest day, and would wait for as long during each night's loads. In an outage of the vault or the catalog they would wait until its end. |
| All keepers apply and build before the commit | Loads are tried in turn, so each of a night's hundreds would wait for every keeper to build a whole segment. A keeper that is slow or restarts would still work afterwards, and so would all when a checkpoint falls between a load and its merge. |

The second way is the sound one. It needs a load that returns before jobs see it, and a way to ask whether they do, which changes what `ration load` promises.

## A trial

Two clusters, of four nodes and of five with a vault, ran for 28 minutes. They took about 1,400 loads of all kinds, 440 erasures and 28 retirements, under 180 kills, 190 pauses and 11 restores from the vault.
All 22,600 answers matched DuckDB. In 82 checks an erasure was complete within 18 s. The only earlier files that stayed were as many as the buckets' lists of patients. After a rollback, a lost erasure was repeated by the cluster or named in the status.

**A full disk was the fault that it found.** Three nodes had disks of 35 MB that were 74% full. Deleting two rows over a year filled all three, and stopped the ledger. Only uploads had left it any room.

| Change | What the same deletion then did |
|---|---|
| Merges and copies leave half of the uploads' reserve. Retirements may use it, since they make room. | The ledger ran until its own jobs had used the last 1.7 MB. But a paid job on the whole year got no answer, since a long scan writes its segments first. |
| Also, a keeper refuses the trial of a large load whose segments it has no room to write again. | The load stopped. Jobs, a small load and a retirement went on. |

One keeper with room still lets a load commit. It answers the jobs, and the merge waits until a majority has room.
Nothing keeps room in a vault, so a rewrite that fills it is an outage of the vault. In every case all went on once there was room, and nothing was lost.

**The rule holds, but an erasure's work follows its patients.** A bucket decodes the days on which they may have rows, and copies the rest. These are the medians of seven runs, with their range, for a year of 11,000 rows a day on a busy machine.

| Milliseconds | An unknown patient | A patient with rows |
|---|---|---|
| `days_per_year: 24` | 83 (43 to 122) | 102 (90 to 133) |
| `protect: day`, which has no record of their days | 99 (87 to 172) | 324 (249 to 473) |

The steward's command takes that time. So does a job in the cases above in which it waits for the rewriting, which makes this a larger case of [the first job's leak](#the-first-job).

## A second trial, of full disks

Three nodes had 25 MB of files each, in two tables. Each row of the table is one run.

| Disk, as a multiple of its files | Step | What happened |
|---|---|---|
| 1.35 | A deletion over a year | It failed after 21 s, blamed absent nodes, and called its outcome unknown. **Mended:** the catalog refuses it for good with `no_room`, after 5 s. |
| 1.6 | An erasure | It failed, and up to 10 MB of its trial's files stayed. **Mended:** discarding a load drops its trial's state, and the files were gone 5 s later. That state is only a cache, so dropping it is always safe. |
| 1.7 | A deletion over a year in each table, one just after the other | Both committed, since the check counts only its own load. Long paid jobs then waited for room, and short ones ran. This is a [known issue](../README.md#jobs-that-wait). Counting unmerged loads too would count a running merge twice, and refuse loads that fit. |
| 1.95 | An erasure | It committed, which takes only one keeper with room for each bucket. Jobs left the patients out, but the merge and all loads waited for room, as the status said. |
| 0.8, on one node | That node is emptied, and an erasure and a deletion follow | It stopped fetching at half of its reserve. Both steps went through. |
| 1.04 and 1.15 | A restore from the vault | Jobs were answered. At 1.04 the status reported a full disk, which it did not before the reserve. |
| 3, 3.5 and 4, with 9 MB of day blocks | A migration of a table with one column from 0.3.0 | With or without the reserve, it finished only at 4, and jobs ran while it waited. So the upgrade steps now ask for three times the rows as free disk, and not twice. |

Everything went on within 3 s of getting room. On a disk of 250 GB with 9.5 GB free, the tests of the store, of loading and of upgrades pass, because the reserve is at most 1 GiB.

**Two ways past the reserve are mended.** A cut of the buckets could use it while a retirement was unmerged. And a merge or a scan fetched the files that it lacked whatever the room.
I first took that for harmless, but emptied nodes then filled to the last byte, and their replicas stopped four times. Such a fetch now leaves a quarter of the reserve. On an emptied disk of 0.6, the least free space went from 0 to 476 KB, and the restore at 1.04 still answers.

Two clusters also ran for 30 minutes, and a third for 18, while their disks were filled and freed at random. They took about 490 loads, 116 erasures and 82 retirements, under 71 kills and 67 emptied nodes.
All 44,800 answers matched DuckDB, and the audits passed. No job on one day took over 2.2 s, the slowest long one took 67 s, and each cluster was healthy within 7 s of getting room.
After the last fix, 15 more nodes were emptied onto tight disks. None stopped its replicas, and all 3,200 answers matched.
