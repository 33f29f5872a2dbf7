# A public bound on what loading loses

## The problem

The limits on a patient drop rows, and a column's bounds clamp values. An interval covers only the noise, so it can be far from the truth and look exact.
Inpatients' lab results under `rows_per_day: 4` counted 163,917 ± 1,000 for 540,905. Dialysis under 24 days a year counted 2,280 for 15,600. Costs under a
drafted schema summed 7.6% low ± 0.6%. The steward's report listed the rows, the load exited 0, and the analyst was told nothing.

## The rule

A load is refused if, afterwards, some year that it touches would have lost more than the dataset's bound and more than 200 rows. The bound is 2% until a
steward states another. Three losses are each held to it: dropped rows, rows with a clamped value, and what clamping takes from each column's sum.

| Question | Chosen | Rejected |
|---|---|---|
| Over what is the share taken? | The loaded days among any 365 in a row | One load: a feed that loses 150 of 300 rows each night never stops. All days: nine sound years hide a bad one. The 365 days before the newest: a backfill is never judged. |
| Which of those periods? | Those that are not a part of another | All: a dataset's first day would be judged alone. |
| Where are the counts? | In the catalog's entry for the load, for each day | In the blocks: a new block format, and a year of reads for each load. |
| Who decides? | The catalog, as it commits | The loader or a node: loads of different days run at once under `protect: day`, and each would pass alone. |
| What stands for "200 rows" in a sum? | What 200 average rows add to it | Nothing: one large bill would stop a file of 100 rows. 200 clamped rows: 100 bills can be half of a sum. |
| Where is the bound stated? | On a load, and it then stays | In the schema: that can't be changed, so a feed that got worse would be stopped for good. |

Dropped rows are stored nowhere, so nothing exact can tell whether a later file drops the same ones again. Adding them up would stop a second load of the same
file, and would treble the loss of a feed that sends each day on three nights. Taking the larger count would let many senders each lose 199 rows. So counts add up,
except for a file whose rows of the day hash as an earlier file's did, or which repeats every stored row of the day. The second kind is counted too low if
it lacks rows that an earlier file lost and loses others. That still stopped two senders who each sent three growing nights: a loss of 1.2% was counted as 3.0%, since neither repeats *every* stored row.
So a file that repeats exactly as many rows as an earlier file had is taken to contain that one. Other overlaps are counted too high.

At first only the loader saw the dropped rows, so one that sent no counts passed the bound. Now [the holders apply the limits and count for themselves](loads-that-do-not-collide.md#what-a-loader-can-still-misstate), and
a loader of an earlier release is refused. Only clamped values are still counted by the loader, and a commit without those counts is refused. A false count of them makes a false note, and costs no privacy.

With named sources, each source has its own totals and `trim.Bound.Check` runs on them unchanged.

## Why the note leaks nothing

An answer's note is a function of the loads up to the version that its charge pins: whether each gave counts, and the bound that its steward stated. No count
enters it. The counts go only to stewards, and the catalog's refusal has no number in it.

Two things do follow from the rows, as with every other stop: whether a load happened, and what a steward decides after seeing it stop. So the command proposes
only 5, 10, 20, 30, 50, 75, 90 or 100%, and never raises the bound by itself.

Counts are accepted only once every node has 0.4.0, and data that was pinned before the first counted load gets no note. So a job that 0.3.0 charged has the same bytes on
any node. At first no load was checked until the upgrade was recorded, and a file that lost 7% passed in the seconds after a restart. Until then the command now judges the file by itself.

## Drafts

A draft used to read only the header, because a schema is public. That gave `rows_per_day: 1` to lab results. It now reads the rows, and widens each usual setting along a
ladder of round numbers until that setting loses at most 0.5%, or affects fewer than five patients. This is not differentially private. It is the choice that a steward would
make from a dry run, and the steward still reviews it.

## Synthetic visits

`synth` gave a file one patient for every six rows, whatever its length. Under its own schema 7 days lost 3.6%, 31 days 24%, 90 days 14% and 1,100 days 0.2%. A shorter file is now an
excerpt of an exchange of 1,100 days. Files of that length or more are unchanged.

## Files that overlap

Counts were not enough. A feed appended the day's first export each time, with 150 late rows that the limit dropped. Each file repeated every stored row, so it was taken to contain all earlier losses, and 15% were lost under a bound of 2%.

| Option | Why not |
|---|---|
| Add up the losses of all files that are not the same | A sound feed that sends each day on three nights would treble its count, and stop. |
| List the dropped rows' hashes | The catalog would then name patients, beyond the reach of an erasure. |
| **A sketch of 32 cells** | Chosen |

Each dropped row adds a signed weight to one cell. The difference of two sketches estimates how many rows only one file dropped, and the weights make that estimate about 2.3 times too high. Only the rest count as shared.
So a growing file counts its new losses about 1.7 times, and files with other losses count in full. It is an estimate: for two large sets with nothing in common it falls short about once in 400 comparisons, by a few percent.
Loads of 0.4.0 have no sketch, and count as they did.

## One file's own losses

A year's bound let one night lose half of its rows. The 200 free rows also hid losses that fall on few people and last: 150 members without a year of coverage, or all true rows of patients whose misdated ones had been removed.
So a file is also held to a share of its own rows. For events that is 20%, since a sound feed's nights vary and a file of late rows meets full days. For spans, and near days whose rows were removed, it is the bound, from five rows on.
A steward accepts such a loss by stating the bound, which need not rise.
