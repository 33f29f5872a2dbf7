# Limits on a patient's rows in a year, and in all

## The problem

Every bucket has a slab that could hold the worst patient, and each cohort query runs on it. With only `rows_per_day: 8` and 100 days a year, that slab has 8,000 slots in each table for ten years.
[Such slabs are most of the padding](shapes.md#padding) of a small dataset. For lifetime histories it is worse. These figures are by calculation, for ten OMOP tables with 100 bits in a row:

| Limits of each table | Slots of a table, ten years | A hundred years | The tallest slab then |
|---|---|---|---|
| 8 rows a day on 100 days a year | 7,000 | 69,000 | 4.4 GB |
| and `rows_per_year: 200` | 2,200 | 20,200 | 1.3 GB |
| and `rows_per_patient: 2000` | 2,000 | 2,000 | 128 MB |

A yearly limit must suit a patient's worst year, and nobody has a hundred of those. So there is a limit in all too.

## The rule

In one table, a patient has at most `rows_per_year` *stored* rows in any 365 days, and `rows_per_patient` in all. A load goes through its days from the oldest. On each, the patient has as many *places* as `rows_per_day` and
the two limits leave, given their stored rows on all other days, earlier and later. The places are filled as ever: rows that stay, then rows that the load brings again or corrects, then lots.

A load that removes rows first finds how many of them it can't bring again, since it has fewer rows of that patient on that day. Those make room from its start. So a correction can move a row to an earlier day, also for a
patient who is at the limit. The other rows that it removes keep their room until their day, and so no new row takes the place of one that the file still has.

| Option | Why not |
|---|---|
| Calendar years | Every dropped row would be at the end of a year, which is a false season. |
| 13 periods of 28 days, counted by period | 365 days touch 14 periods, so a patient within the limit would lose rows. |
| A bucket of tokens, as for days | A stay in hospital needs a burst of most of the year's rows, and 365 days could then have twice the limit. |
| Counting every row that was ever stored | Each correction would use up room. No price needs it: see below. |
| A file of counts beside the segments | It could be lost by itself. The segments have the counts already. |

## Why every bound still holds

**No price relies on these limits.** A job is priced from `rows_per_day` and the limit on days, as before. So it is enough to show that the three things which [the proof needs of loading](../docs/privacy.md#the-protected-unit) stay true, and that
nothing else in it assumed more.

1. **Nobody else's rows change.** A patient's places follow from their own stored rows and their own rows in the load.
2. **Kept days don't depend on these limits.** The limit on days comes first, and records a day as kept even if all its rows then lack a place. So *k* is what it would have been, and each row that is stored is on a kept day, with at most *m* on each.
   A reclaim frees a day on which the patient has no row, which may now be such a day. It is allowed only while nothing was charged there, and its argument doesn't ask why a day is empty.
3. **A whole patient or none.** The stored rows are some history within the old limits, and the bound *k*·ρ/*K* is for every such history.
4. **The same days with other rows.** One row can now decide which rows of *other* days are stored. But by 2 both neighbours have the same kept days, and the bound already lets *all* of those days differ: each moves a measure by at most 2Δ,
   also if it is empty in one neighbour. So it is still 4*k*·ρ/*K*. With reclaims, *k* is the larger of the two. The manual promises nothing smaller for a single row or day.
5. **Slices.** A day's *m* places each need one value between folds. These limits only leave places empty, and never remove a stored row. So an append still changes no full place, on any day, and a load that removes rows
   still does so only on its own days, which it folds. Room that a removal makes on other days is filled only by a later load, as any empty place is.
6. **Erasures and retirements** remove rows and add none. Retired rows make room, on days whose places were empty.
7. **A cap for one patient-day** does promise something for one day, and that day could now change others. So such a dataset can't have these limits.
8. **Shapes.** A class still takes rows on *n*(*c*) days, as `slots_per_day` is at least `rows_per_day`. The limits only lower heights, and hold in every state of a bucket, from which alone a slab is built.
9. **Spare room in segments** is sized by `rows_per_day`, as before.

What the limits drop counts towards the bound on a load's losses, so [whether a load stops](stops-that-leak.md) has the same exception as ever.

The planner could lower *c*, the rows of a patient in one group, to what these limits allow. That would make counts of visits cheaper over long ranges. It would need the limits to hold over all that one job reads, also when a job that
waited for lost days reads their restored rows. It is not done.

## What a draft proposes

A draft of OMOP tables always has the yearly limit, and the limit in all for over 15 years. Any other draft has the yearly limit if it saw a year of 1,000 patients, and the limit at least halves the tallest slab.
`slots_per_day` shares the sum of all tables' `rows_per_day` among them by their rows, since a class is wasted on the tables that a patient doesn't fill. Higher values would make the noise on low classes dearer.

In `ration synth health`, 500 lab results in a calendar year would drop 0.02% of them, and 200 would drop 1.9%. Its schema has 500, where the other limits allow 1,600.

## What it costs a load

The counts come from the segments' planes of patients. A load with a yearly limit reads those within a year of its days, and one with a limit in all reads the table's. Later loads reuse both until the next checkpoint.
A load therefore needs those files, as it needs the records of kept days. Only a patient with more than the limit in the two years around a period gets the exact test.
