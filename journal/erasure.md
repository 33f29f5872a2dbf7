# Erasing patients, days and datasets

## The problem

A patient may demand to be erased, and their hospital keeps sending their rows. An earlier design on day blocks rewrote 1.2 GB for one patient, and kept the patient's hash in the catalog's log for good.

## The rule

**An erasure is one more entry in the dataset's order of loads.** Its parcels list patients in place of rows. It covers every loaded day, creates no day, and folds nothing.
So pins, trials, checkpoints, repair and the vault treat it as they treat a load, and [the store's argument](segment-store.md) holds unchanged.

| Claim | Reason |
|---|---|
| No job that is charged after the confirmation counts the patients. | Every loaded day gets the erasure's version. It is confirmed once each shard that can be a job's home has logged it, and a home pins its newest version. |
| One draw of noise never meets two contents. | A job that was charged earlier keeps its pin, and the old files stay until its answer is stored. |
| No spend falls, and no stored answer changes. | The ledger only notes a version. |
| No fold is needed. | The bucket lists the patients, and stores no row of theirs again. So none of their places is used twice. Their kept days stay counted. |
| Nothing shows whether they had rows. | The entry has no counts. Every bucket gets a parcel, every day a version, and every bucket a new manifest. The reply is that version. |
| The catalog can't tell who was erased. | It has only the parcels' hashes. Each parcel starts with 32 random bytes, since otherwise one could try every ID against the hash of a list of one. |
| A scan's layout can't tell either. | A rewritten segment keeps the revision and the bound on numbers that it had. |
| It never blocks jobs for want of a file. | It commits only after a trial in every bucket. |

If no day has rows to lose, the entry names the day after the newest, or 2 January 1970 before the first load. It creates that day no more than any other.

Time is not hidden. An erasure takes longer if there are rows to remove, and a rewritten segment is read from the disk once more.

## What is rewritten

This choice has [since been reversed](what-a-load-makes-cold.md), because a job's time showed which segments were new.

| Option | Verdict |
|---|---|
| Rewrite every segment | Ten years for one patient |
| Filter every scan by a list, and rewrite slowly | Plain scans would have to read the patients' numbers, and their sorted copies have none. |
| **Rewrite only the segments that hold one of their rows** | Chosen |

One patient is in one bucket, and the other buckets only add nothing to their lists. Under `days_per_year`, the record of kept days says which days to read. The keepers write the new segments during the trial, while jobs go on, and the next checkpoint names them.

On three nodes with a vault, and 20,000 patients' three years in three tables, erasing one patient took 0.45 s and replaced 23 of 805 files. Erasing 3,000 took 1.3 s and replaced 601. Each was complete within 3 s more.
These are single runs on a busy machine.

## Reuse and shared tables

A released answer is not taken back. Up to 0.4.0, shared tables stayed in use too. In 0.5.0 they ended, as did reuse, and none was bought again: see [that bug](bugs/new-free-answer-counts-erased-patients.md).
Release 0.6.0 [reversed that](paid-totals.md) for small erasures, since one opt-out threw away most of a cap.

## When it is complete

1. The oldest checkpoint includes the erasure. No live file then has a stored row of the patients.
2. Each node that is not removed, and the vault, has deleted the files that it held then and that were not live. A node first waits for its running trials and merges, and then lists its folder, so day blocks count too. So do the parcels of killed loads, which stay for a lease of six hours. A silent node counts as not done.

A later load's parcels hold what the source sent, erased patients too, until the next checkpoint. Filtering them sooner would give the list to every node, or to the source.

## What a source learns

A source sees no counts, but it sees whether a guard stops its load. If erased rows simply vanished, a file with 300 rows of one patient on one day would pass only if that patient was erased.
So a named source's losses and sizes are counted by a second trial, as if nobody was on the list. That trial runs only if the load has such rows.

A source can still find out that a row which it sent itself is gone, since sending it again is no repeat. That takes [the slow and recorded bit](loads-that-do-not-collide.md#what-a-sources-token-learns). Hiding it would mean keeping the row.

## If the list is lost

Without the list, an append could give an erased patient's places to new rows, with no fold. So a bucket that loses every copy of it marks all of its days as lost, and only loads that fold can bring them back.

Those loads would bring the erased patients back too. At first only the erasure's status warned of that. Now **a bucket that has lost its list takes no load until a steward has sent the list again,** in an erasure with `--restore`.

| Danger | Why it can't happen |
|---|---|
| A load slips in before the bucket knows. | Every load reads the list. Without its file, the load's trial must give that file up, which marks the list as partial in the same state. The mark is in the manifest, so cuts and restarts keep it. |
| The manifest is lost, and with it the name of the list. | The list then counts as partial if the catalog has any erasure. |
| Tonight's few opt-outs pass for the whole list. | Only `--restore` ends the mark. |
| Neither can go first, since an erasure is refused beside lost files. | With `--restore` it gives up all of them, whoever its patients are. So its outcome shows nothing of who had rows. |

The catalog could have refused loads after any files were given up, with no mark. But the loss of one segment would then cost the steward a list that the cluster still has.

**Checked** by a second reader.

## Retiring days

A retirement is the same kind of entry, over all days up to one, with no parcels. Each bucket drops those days' segments and keeps their record of kept days.

- The catalog refuses every later load of those days. So they get no new rows and no new budget, and need no fold.
- A home that has logged the retirement cancels every job on those days, waiting or arriving, in the step that would otherwise charge it. The retirement is confirmed once all homes have logged it.
- A job that was charged earlier keeps its pin, and is answered from the old files.

## Deleting a dataset

A new dataset of the same name has a fresh cap, so the old one must have released nothing. Reading its spend and then deleting it would race with a charge.

1. Refuse if anything is spent or held. This only spares the jobs of a dataset that is plainly in use.
2. The catalog *closes* the dataset. A home that has logged this cancels a job of the dataset, in the step that would otherwise charge it. Its leader [holds waiting jobs back](bugs/failed-deletion-cancels-jobs.md) from that step. Wait until all homes have.
3. Read the settled spend again. It is final for as long as the dataset stays closed. If it is not 0, open the dataset again, and refuse.
4. The catalog deletes the dataset, but only if it has been closed ever since the version that step 2 waited for. The same entry revokes its sources' tokens, which name the dataset by its name.

Any load opens the dataset again, since its new days may have a home that step 2 did not wait for. So a deletion that was cut off half-way stops jobs only until the next load, or until it is repeated.
Step 2 first retired every day instead. That needed no new state, but a deletion that lost a race with a charge or a load then failed with all rows gone. It also could not delete a dataset with lost files.

A restore writes budget off, which counts as spend. After a rollback of the catalog a name's spend may be under another number, so a dataset from before one can't be deleted.
Its number is never used again, so its waiting jobs and its receipts can't be taken for its successor's. Both verifiers forget its loads, and so reject any answer about it.
