# A trial of erasing, retiring and deleting

[These commands](erasure.md) may not lower spend, give fresh budget, change a stored answer, show which rows exist, or lose a row that they weren't asked to remove.
The trial used real processes, and compared answers with DuckDB or with a model. All times are single runs on a busy machine.

## What held

| Tried | Seen |
|---|---|
| 150 s on three nodes with a vault: 356 loads, 124 erasures, 24 retirements and 39 kills, some of all nodes at once | All 1,539 answers fitted the model for every patient, kept their bytes, and passed the audit. |
| Ten years and 60 million rows, on one node | Erasing one patient took 0.5 s, and 3,000 took 4.1 s. Each was complete within 3 s more. |
| 14 erasures while 3 million patients' buckets were merged and cut | Exact counts, and a later load left the patients out. |
| Killing all nodes just after an erasure, and restoring onto empty disks or onto backups from before it | The patients stayed erased, and no old file remained. |
| Restoring after a deletion | The new dataset of that name was whole, and the old one's files were gone. |
| With no vault, putting back two of three nodes' folders from before an erasure or a deletion | The cluster froze, and answered nothing. |
| Killing a node during each of 12 deletions | Four datasets stayed closed. Repeating the command deleted three, and a load opened the fourth. |
| 75 variants of two files of patients | None was misread. A title above the header is refused, since it could be an ID. |

One count of `ration synth health` had been 1 below DuckDB's. That did not recur. With `protect: day`, ρ = 50,000, and `rows_per_day` applied in DuckDB too, all three tables agree exactly, before and after erasing 3,000 of 20,000 patients.
The files exceed that limit in every table, with up to 4, 4 and 28 rows of a patient on a day. At ρ = 200 the noise alone moves a count by 2 or more.

## What broke

| Fault | Rule now |
|---|---|
| A deletion that lost a race with a charge or a load had already retired every row. One with lost files failed. | It closes the dataset, which can be undone. In 120 races, each of the 49 failed deletions kept all rows, and no job was answered on a deleted dataset. |
| With a vault, any dry run or stopped load kept an erasure incomplete for hours. | Discarding a load deletes its parcels from the vault too. |
| "Complete" ignored day blocks, files that could not be deleted, and running trials. This was found by reading. | A node waits for its earlier tasks, and lists its folder. |
| The status said "complete" although a lost list had let a patient back in. | It is incomplete until the steward erases again. |
| In a dataset from 0.1.0, erasing `17` succeeded and left `0017`. | Such a dataset needs its form first. An erasure settles the form as a load does. |
| `1.000` erased patient 1. A row with a name and no ID was passed over. | Both stop the command. |
| Nobody could be erased before the first load, or once all days were retired. | They can. |
| Beside a lost file, an erasure failed only if it had to read that file, which follows from the rows. | It always fails. |
| After an erasure, the very file that had loaded a lost day counted as having fewer rows. | Erased rows count as sent. |
| A deleted dataset's source could load the next dataset of that name, and so get its hash key. | Deleting revokes those tokens. |

The store's simulation required only that a trial's stored and erased rows add up to those sent. A trial that called every row erased would have passed. The erased rows of each committed load must now equal the model's.

## Still open

With no vault, losing every copy of the list of erased patients lets a later load bring them back. A whole machine's snapshot, which can fork the catalog, was not tried.
