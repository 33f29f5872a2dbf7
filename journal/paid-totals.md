# Paid totals through a night's upkeep

## The problem

One opt-out ended every shared table and every reuse, and no day could buy its tables again. In a trial that threw away 75% of a cap. A newborn in the table of patients ended the reuse of answers that don't read that table.

## After an erasure or a merge

**Shared tables and earlier answers stay in use, with a note, until the lists since their charge name over 1% of the patients.**

- **Privacy.** They were released, and giving them again is post-processing. Ending them protects nobody: it has analysts pay for a second draw on almost the same rows.
- **What the 1% counts.** Each ID that was not erased before, and each pair that was not one person before. That follows from the lists, and from no row, so a steward can send the whole list each night.
  When totals end shows roughly how long the lists were. Like the times of loads, those lengths are outside the guarantee.
- **The number of patients** is the sum of the buckets' noisy counts in the lowest class, which [the reserve for shapes](shapes.md#why-it-holds) treats as published. A bucket with no shapes uses a low estimate from its noisy bound on numbers.
  The exact number would let one patient decide when totals end.
- **The catalog decides.** The entry has the list's length and the 1%. From those each node finds the same *horizon*: the newest erasure whose lists since then are too long. It never moves back.
- **The note follows from public facts:** that an erasure lies between the charge and the job. It is on every day, whoever had rows there.
- **A reused answer gets its note when it is read,** from its record's version of the catalog, so a retry has the same bytes. Its receipt is that of an excerpt, which names both answers' hashes. No verifier changes.

### What release 0.7.0 changed

That was the default, so a new job counted erased patients though nobody had chosen it. Testers also brought ended totals back, and made a total outlive 30% of the patients.

- **Until a steward chooses, an erasure suspends earlier totals.** The catalog sends the shards the last erasure as their horizon, and keeps its own. So nothing is lost if the choice is `keep`.
  Ending them by default would throw away budget that can't be regained. Demand buys nothing meanwhile, since each night's erasure would suspend that too.
  Release 0.6.0 stored its default just as it did a choice of `keep`, so that now counts as no choice.
- **`end` moves the horizon,** at once and at each erasure.
- **The 1% is of a lower bound.** The noisy count has everybody who ever had a row, so the catalog takes away all who may have gone.

| Who may have gone | What is taken away | Why that shows no row |
|---|---|---|
| Erased and merged patients | The lengths of all lists | They were outside the guarantee already. |
| Those whose only rows were retired, deleted or replaced | The whole noisy count at the next erasure | It follows from the load's flags and days. |
| Those whom the noise invented | Three deviations in each bucket | The variance is public. |

The second row is crude: after a retirement, only newcomers count, so `keep` is then little better than `end`. Both finer ways leak.
The number of removed rows would let one patient decide when totals end. A fresh count of patients has nothing to pay for it, since the reserve for shapes is given out.
A load of release 0.6.0 did not record `--allow-fewer`, so its removals are not taken away.

## After a load of another table

A shard filed each draw under its question and the newest load of its days. It now uses the newest load of those days *in the tables that the plan reads*. Two jobs with one fingerprint and one such version have the same rows.

| Option | Verdict |
|---|---|
| The node works out that version, and sends it with the job | It is out of date for a job that has waited, and for a node that is a moment behind. Those would pay. |
| **The job names its tables, and each shard keeps versions by table** | Chosen. A load that is logged without a table, as by an earlier release, counts for all of them. So answers from before an upgrade are still found. |
| Pass over each draw whose version a rollback has made ambiguous | Written first, and wrong: a replica that remembers an equal offer skips it, while another replaces the draw that it passes over. [The question's name](../internal/ledger/state/vintage.go) now keeps histories apart. |
| Put the horizon into that version | Once it moves every night, it would end all reuse every night. So each draw notes its own version, and a search passes over those behind the horizon. |

### Before a shard hears of a rollback

A catalog that is rolled back can give a lost load's version to another. The shard compared histories only for a draw of the job's very version. A test showed two ways past that: a draw from before
a load of another table, and a job whose catalog is shorter than the shard's. Both got an answer about the lost rows.

The shard can't tell, since it keeps no history for a version that no day has any longer. The job's node can, and it already reads each stored answer before a reuse. It now stays silent if its catalog lacks the draw's history,
so the job waits, uncharged, as for any free answer that is out of reach. Excerpts and shared tables went by histories already.
An answer that is still being computed is [checked by the leader](bugs/unfinished-answer-of-lost-rows-is-reused.md).

## What was measured

[`bench/upkeep`](earlier-figures.md#a-month-of-upkeep-in-release-060) names 0.7% of the patients in 30 nights, and no job that leaves the table of patients alone had to pay. At that rate the first totals end on the 43rd night.
A day doesn't buy an ended shared table again until its next load, as before.
