# The store for segments

## The problem

Day blocks were dealt to ten stripes. So every node held at least a tenth of the data, a job used at most ten nodes, and a count of patients sent every row to one node. [The contracts](contracts.md#segments-and-their-manifest)
replace them with buckets of patients. This page decides who holds a bucket's files, when a file may be deleted, and why no fault gives a wrong count.

## What is agreed, and what is derived

| Option | Verdict |
|---|---|
| A Raft group for each group of buckets | Forty more groups, each with its own founding, rollback and restore. The catalog already orders the loads. |
| One node applies each load, and the others copy its files | Every load ships rewritten segments, which is the old fault: 6 MB of rows caused 2.5 GB of writes. |
| Each holder keeps its own durable state, and compares it with the others' | A second kind of truth on each disk, which a rollback can forge. Repair must merge two histories. |
| **The catalog names a checkpoint, and holders replay the loads after it** | Chosen |

A **checkpoint** names one manifest for each bucket, and a manifest names the bucket's files as of one load. The catalog keeps two checkpoints: the newest, and the oldest that a charged job may need. They are usually the same.
The **live files** are those of these two checkpoints, and the parcels of the loads after the oldest. They follow from the catalog alone.

A node stores nothing but files that are named by their hashes. A bucket's state after a later load is *derived*: a node computes it in memory from a checkpoint and parcels, and computes it again after a restart.
So an old disk, an empty disk, a new node and a new grouping are all one case: some live files are absent. One loop fetches those, and deletes what is not live.

## Why every count is right

1. A scan names its pin, which is a version and the hash of the history up to it. A holder answers only if its own catalog has that history.
2. A load changes rows only on its own days. So the rows of the scan's days are the same in every state from the pin up to the next load of one of those days. The holder takes one of these states.
3. That state is a checkpoint's, or is a pure function of a checkpoint and the parcels after it. The holder reaches each file through a chain of hashes from the catalog. Other files on its disk are never looked at.
4. A file that is absent or fails its checksum fails the whole call. No part of that call's result is used.
5. The node that runs the job keeps each bucket in one call at a time, and asks again only after that call has failed. A bucket that was cut meanwhile is replaced by its two halves. So each patient is counted once.

## Why no confirmed load is lost

A set of copies **survives** if it is on a majority of the replica count, in two zones where the cluster spans zones. That is what the ledger survives.

| Step | Rule |
|---|---|
| A parcel becomes live | Its load commits only after synced copies that survive were counted, and the vault has one. The catalog refuses the load if a node was removed or a vault attached since that count. |
| A checkpoint's files become live | The same, for each manifest and its new files. The others are live already. The keepers must have computed the same manifest, each by itself. |
| A file stops being live | Only when the catalog gives up a checkpoint. It gives up the oldest only after the ledger has said that no job needs it, and with a vault only after that word is shipped. A state between the two checkpoints can always be derived again from the oldest. |
| A node deletes a file that is not live | Its catalog may be behind, or a checkpoint may be about to commit. So a manifest's file name has its checkpoint's number, and the node keeps every manifest with a number above its catalog's newest, with all that it names. An uncommitted parcel is kept until its load was refused, or for six hours while the catalog is known to be current. |
| A node drops a live file that belongs elsewhere | Every keeper must vouch for its own synced copy, under a catalog that is at least as new. That keeper can drop it only under a newer one still, so no two nodes drop a file on each other's word. |
| The vault's cleaner deletes a file | A file's name there has the number of the checkpoint that first named it. A later checkpoint inherits only from the newest. So a file with an old number that neither checkpoint names is never live again, whatever is restored, and however long the cleaner is paused. |

## What is public

The number of buckets, the size class that sets the number of groups, and the times of checkpoints are in the catalog. Operators and auditors can see some of this, and an analyst can guess at it from a job's speed.

- Buckets are cut for their patients by the bound on the patients' numbers, which [already follows from noisy counts](applying-loads.md).
- The size class rises when the count of rows passes a threshold. The threshold has secret Laplace noise that is drawn once, and each comparison has fresh noise. That is the sparse vector technique. With a scale of *b* for both, one crossing costs ε = 2Δ/*b*.
  Here *b* is 2% of 128 million, so a patient-day of 20 rows costs ρ = 1.3 × 10⁻¹⁰ over all classes. A whole patient costs far more, and [a reserve in the cap](reserve-for-sizes.md) now pays for it.
- A checkpoint follows its load by the time of a merge, which grows with the rows. So does the time of the load's own commit, which was always public. A random wait of up to a second comes before each checkpoint, against some microseconds for one patient.

## How many patients in a bucket

The first plan cut every bucket at 500,000 patients. The 60 million visits then had 20 buckets, and a bucket's day had only 2,700 rows for its 520 diagnoses. These are two runs each of the standard mix at 300 jobs/s, on one node of a busy machine.

| | Processor time of a job, ms | p99, ms | Disk, MB | Three-year count of patients, s |
|---|---|---|---|---|
| Day blocks of 0.3.0 | 4.4; 4.5 | 17; 18 | 1,122 | 1.5 to 1.8 |
| 5 buckets | 5.0; 4.5 | 20; 21 | 1,065 | 0.08, and 0.4 the first time |
| 20 buckets | 6.4; 6.3 | 38; 46 | 1,442 | 0.08, and 0.4 the first time |

So a dataset of one table may have six times as many patients in a bucket. Their state then doesn't fit the cache, so a cohort query on such a dataset pays for more time.

## Other measurements

- **A large load.** Its trial first threw its work away, and every keeper applied the load again after the commit. The first job then waited 41 s. Now all keepers try a load of over 62 days at once, and keep the result.
- **Growth.** Four loads of 40 million narrow rows on 5 nodes with one replica crossed the first size class, and the buckets were cut in 4 s. Five more nodes took each node from 90 MB to 45 MB. All 428 counts that ran meanwhile were exact, and the slowest took 0.8 s.
- **No memory for columns.** A filtered count read 57 MB of 1,065 in 0.14 s from the disk, and a mean with a count of patients 437 MB in 0.9 s. That is half the speed at which `cat` read the same files, because a core doesn't read ahead while it scans.

## Not built

- **Guessing the size of a first, huge load.** A node could guess the load's size from its first parcel. But that multiplies one patient's rows by the number of parcels, thousands of times, and the noise on the threshold would no longer hide them. So a steward [states the size](first-history.md) instead.
- **A seed that replays a run.** The simulation runs the real store under `testing/synctest`, where Go's scheduler still orders the goroutines. Of seven planted bugs it found three, and the tests of single cases found two more. The last two, a hand-over without vouching and a cleaner that is behind, now have their own tests.

## Rows out of reach, as of 0.6.0

A node does not let a job be charged if it knows that some file which the job needs has no usable copy. That is so when
a bucket's holders are all down, or when the last scan or search found no copy. The node then asks all others for that
bucket's files until it finds them, and a node that hears of such a search makes its own. Holders that return may have
empty disks, so the files stay out of reach until a copy is really seen.

The fault may be only in one node's links. So a node that can reach none of a bucket's holders has the other nodes ask
them. If one finds the files, the shards that the first node leads charge their waiting jobs, and other nodes do the
scanning.

A file is *lost* once the vault, and every node that has not been removed, has twice said that it has no sound copy.
That loses all 28 days of a segment, or all days of a manifest. `ration status` names lost days until they are
[loaded again](../docs/recovery.md#every-copy-of-some-rows-or-answers-is-lost).

A charge pins the loads of its days, and any node may compute its answer later. So the catalog also keeps the oldest
checkpoint that a charge without a stored answer may need, and the parcels since. While the ledger cannot say which that
is, everything is kept. Each node fetches the files that the catalog names for it, and deletes the others. It drops a
file that belongs elsewhere only once all of that file's keepers have it.

The catalog keeps every change for good, but not the names of deleted files. Once the oldest checkpoint has passed a
load or a checkpoint, and 1,024 more changes have come, one hash takes the place of its list of files. A node rewrites
its copy of the catalog when that concerns a fifth of it. Audit exports are the same before and after.

Every file is named by its SHA-256, but only once it is synced. It is copied in pieces of 32 MiB, and is read again
every six hours. A name or a size comes from rows, so it is in no
log line or metric. Each load's range of days and its time are public, and so is the time of a checkpoint.
[The journal](segment-store.md) argues why no fault loses a load or gives a wrong count.
