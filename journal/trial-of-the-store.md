# Trying the store for segments, and the migration

A trial that was separate from the work on [the store](segment-store.md) and [the migration](migration.md) ran them on real processes: 5 to 7 nodes in three zones, with three replicas and two shards.
The machine was shared, with a load of 80 to 900.

## Method

One steward replaced, appended to and corrected up to 70 of 100 days, and erased patients, with pauses of up to 4 seconds. Two analysts counted rows by group, or patients, with noise too small to change a count.
Each answer had to equal an independent count of some state between the last load confirmed before the job and the last begun before its reply. Earlier jobs were retried, and compared byte for byte.
The build's first size class ended at 25,000 rows, so that buckets were cut during the faults. The disks were small file systems in memory, so no unsynced write was lost.

## Results

No answer was wrong.

| Run | Faults | Loads and erasures | Answers |
|---|---|---|---|
| 30 minutes, no vault | 217: kills of a node, a zone or all; pauses; emptied and full disks; files damaged or deleted under a running node; nodes added and removed | 1,017 | 5,603 |
| 12 minutes, with a vault, and then a restore onto empty disks | 95 of the same | 394 | 2,170 |
| 9 minutes, with a vault | 38, with 6 restores during loads, 8 outages of the vault, and all disks full 6 times | 180 | 1,448 |
| 12 minutes with no vault, and 8 with one | 37 losses of every copy of some segments, manifests or parcels, among 64 other faults and further pauses. With no vault, the steward did what the status said. | 228 | 3,336 |
| 10 minutes, no vault | 17 unnoticed rollbacks of the catalog during loads. In 14 the loads were [regained](regaining-loads.md), and in 3 the older files were whole. | 183 | 345 |
| Upgrades: from 0.1.0 and 0.2.0 all at once, and twice from 0.3.0 node by node under loads | Every node killed three times, first while parcels were being copied. Three runs attached a vault at that point, and ended with a restore. One job waited across each upgrade, and 30 were under way. | 241 | 1,926 |

## What showed

| Seen | Verdict |
|---|---|
| A rollback lost rows from before the snapshot. | [Mended](regaining-loads.md), but for one known issue |
| Two jobs that had been answered were later `abandoned`. Every node was killed before their answers were stored, and every copy of their rows was then deleted. | That follows from releasing an answer before it is stored. The manual now says so. |
| After a rollback, the lost loads' files keep an erasure incomplete. | The status is right, and the manual now says why. |

## Left as they were

| Known issue | Why no simple rule mends it |
|---|---|
| A disk that takes a second for each file holds up jobs. | Repeating a late scan would show its time twice, and add to an overload. Fetching a late *section* from another holder would do neither, but needs reads of parts of files between nodes. Not built. |
| A killed upload keeps an erasure incomplete for six hours. | The lease is what makes it safe to delete a parcel that the catalog doesn't name. With a short one, a load that waits behind a backfill could commit without its parcels, unless an erasure also voided every earlier count of copies. Even then that load would have to be sent again. |

`blockstore` still takes blocks from nodes of 0.3.0, so that loads go on through them during an upgrade. A search for unreachable code found none there, or in `column` or `query`.
