# Merging two IDs of one person

## The problem

An exchange learns every night that two IDs are one person. Until they are merged, a count of patients has that person twice, a cohort sees half of their history,
and an opt-out under one ID leaves the other. The two IDs hash to different buckets, and a bucket's state may follow only from its own parcels.

## The rule

**A merge is an erasure of the old ID, and an append of its stored rows to the kept ID, in one entry of the dataset's order of loads.**

1. The steward's node resolves each ID through earlier merges, and then through the file's own chains.
2. It *looks up* the IDs in every bucket, at the newest load: which of the IDs are erased, and the old IDs' rows.
3. Each bucket's parcel lists the IDs to erase, and has the rows that come to its own patients. The entry commits only directly after the loads that were read, as any trial does.
4. A bucket appends those rows, one table after another, with the code of any append. It then rewrites every segment once, without the erased.
5. The catalog keeps the pairs of hashes. A node that takes an upload gives each row of an old ID to the kept one, before it deals the rows to buckets.

| Option | Verdict |
|---|---|
| Leave the rows, and join the two IDs in each query | They are in different buckets, and no operator may see two patients. Every price would double. |
| Give every bucket all pairs, and let it read other buckets' parcels | Each load would read every parcel in every bucket, and one lost parcel would stop them all. |
| Give the pairs to loaders | A source could tell which IDs are merged, and an older program would ignore them. |
| Keep the pairs in a bucket's files | Each upload would fetch them, and their loss would need a restore of its own. |
| **Keep the pairs in the catalog** | Chosen. It never learns who is erased. It does keep 16 bytes a pair for good, and whoever can read it has the hashes' key already. |

Since release 0.7.0 a merge also [carries the old ID's days, and remembers which ID a row came under](one-history.md).

## Why the bounds hold

Call all that is ever stored under one hash a *slot*. The manual's proofs bound a slot's loss by its kept days, and use nothing about where its rows came from.

1. **The old slot is erased.** It is in its bucket's list, so it never has another row, and its kept days stay counted. [That argument](erasure.md#the-rule) is unchanged.
2. **The kept slot sees one append for each table.** Its own record of days, `rows_per_day`, `rows_per_year` and `rows_per_patient` decide what is kept. No stored row leaves, so no place gets a new value,
   and the ledger need not fold. The old slot's unused places and days are not handed on, so a merge gives no day back.
3. **No job sees a row twice.** A pin is before the entry or after it, in all buckets alike.
4. **Nobody else's rows change.** What moves follows from the pairs and from that person's rows. Lots use the kept ID's hash and the row's values.
5. **So a person loses what two IDs lost before.** Jobs from before the merge see both slots, and lose them at most twice the sum of the slots' bounds. That is the manual's limit for somebody with two IDs.
   Jobs from after it see one slot, at the usual price. A merge can't take back what was lost, and it never raises a later job's loss above that of one patient.

Neighbours have the same commands, as they have the same loads. So the pairs are inputs and not rows, and the number of them may show: see [paid totals](paid-totals.md).

| Concern | Why it costs nothing more |
|---|---|
| Classes and shapes | Each table's append is a step of the counter in every bucket, with a seed of its own, whether or not a row comes. The kept ID rises by its own kept days. The old ID stays in the census, as any erased patient does. |
| Numbers and areas | A kept ID with no row yet is numbered as a newcomer is, with draws from that table's seed. The old ID keeps its number. |
| Which files are new | Every segment of every bucket. Each bucket reads every day in the lookup and in the append, so their time doesn't follow the days on which the person had rows. |
| Spans | Their copies move year by year, under the rule that drops a span from all years after one with no room. |
| A table of patients | The kept ID's row stays. The old ID's rows wait in reserve, unless the kept ID has a row from the same source. One is shown if the kept ID had none. No price depends on which row that is. |
| Keys | A moved row keeps its key and its source. If the key includes the patient's ID, the same row under the other ID has another key. Changing the stored key would let a correction of one ID's visit 1 remove the other's, so such a load [stops](../internal/bucket/rekeyed.go). |
| The public bound on losses | Dropped rows count against the source and day that sent them, as a load's do. I had left that out, until a trial of 100,000 pairs dropped 4% of a year's rows under answers that said 2%. Whether a merge stops is [outside the guarantee](stops-that-leak.md), as for a load. |
| Slices | A moved row takes an empty place, as an appended one does. Its old place stays empty for good. |
| A reclaim | It counts a day against whoever has rows there, and needs a day that no job has read. |
| Sources with their own IDs | Their hashes are under another key, and nothing after the hash knows that. Each column of the file is hashed under its own source's key. |
| What a source's token learns | It never sees the pairs. A load that began before a merge is sent again whoever its patients are. |

## Chains, cycles and erasures

| The pairs | What happens |
|---|---|
| A into B, and B into C, in any order or on different nights | C is kept. |
| A pair that is one person already, also if it is reversed | Nothing. So a file is safe to repeat. |
| A into B and B into A, in one file | Refused, since nothing says which row of a table of patients stays. |
| A into B and into C, where nothing joins B and C | Refused. It is more often a correction than three IDs, and a merge can't be undone. |
| Over 20 IDs into one, in one file | Refused, since an export may write 0 for no match. |
| Either ID was erased, or is in tonight's list | Both are erased, and no row moves. |
| Either ID is erased later | The node resolves it to the kept ID, which has all rows. |

An ID that is not merged away is in its bucket's list only if it was really erased. The lookup asks only about such IDs, so it can't take a merged ID for an opt-out.

## Faults

| Fault | Why no row is lost or doubled |
|---|---|
| A load comes between the lookup and the commit | The catalog refuses the entry, and the node starts again. |
| A load was uploaded before the merge, and commits after it | Its rows of the old ID are in the wrong bucket, which would drop them. So it is refused as a conflict, and the loader sends it again by itself. |
| The request is repeated | Its pairs are one person by then. |
| A job was charged earlier | It keeps its pin, and the old files stay until its answer is stored. |
| A restart, a cut, or a restore from the vault | The parcel has the moved rows, so a bucket needs no other bucket to apply it. The pairs are in the same entry as the parcels' names. |
| Days are lost | A merge is refused until they are restored. A restore's rows follow the pairs, as any load's do. |
| A file that the merge needs loses every copy before the checkpoint | A job may have seen the moved rows. So the bucket takes the merge for a lost load of every table: its days lose their rows and their record, and the counter starts again. |
| The list of erased patients is lost | The steward sends the opt-outs again, and the node resolves them. It adds the old IDs from the catalog. |

## What was measured

All runs had a vault and the cap (10, 10⁻⁷), and shared their cores with 40 to 60 other runnable threads. Each figure is one run.

| Case | Result |
|---|---|
| One pair, and 100,000 pairs, among 2.4 million rows on three nodes | 5.5 s, and 8.0 s until the last copy was gone |
| 50 pairs and 20 opt-outs among 60 million rows, on one node of four cores (`bench/night`) | 55 s, and later 34 s |
| The slowest cohort job beside that, where the aim is 2 s | 8.9 s, and 4.0 s once [the trial built its slabs](foreseen-erasures.md) with spare lanes. It was 1.2 s beside a plain erasure, and 0.4 s on a quiet node. |

**The aim is missed.** A merge steps the counter, so the slabs are derived again after its commit. The foreseen set has room and a public shape, so it could serve as it is.
A merge also reads every segment three times: for the lookup, the append and the rewrite.

## What is left

- A merge can't be undone, and the catalog keeps its hashes for good.
