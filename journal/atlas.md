# ATLAS's definitions as SQL that lanes can run

## The problem

ATLAS's own SQL uses temporary tables, numbers its events, and joins each criterion to them by those numbers. Converted to one query, one of 1,098 published definitions ran.
Every join could repeat a row for all that the planner knew, and in lanes a join has a slot for each pair. The tallest slab of ten years has 7,416 conditions and 59,328 measurements in each lane.

## The choice

`internal/atlas` writes its own SQL from the JSON. Only the meaning comes from Circe, ATLAS's compiler. The alternative was a `cohort.Program` straight from the JSON. That would have skipped
the planner's limits, but also views, access rules, receipts and the analyst's chance to read the query, and nothing that it gained would have helped queries written by hand.

| Circe | Here | Why |
|---|---|---|
| A join to the observation period | `MIN(start)` of the periods that end from the day on, and `MAX(end)` of those that start by it | Each is one merge and a running extreme, and repeats no row |
| A join and a `GROUP BY` for each criterion | `EXISTS`, or a scalar count | No pairs |
| Eras by a running sum and `GROUP BY` | Keep the row that starts an era, and take its end from the next era's "latest earlier end" | No sort, and an entry keeps its day, which bounds a person's entries |
| Every event is carried to the end | The longest event of each day, where no test can tell them apart | 927 days in place of 59,328 slots |
| A found event's dates are tested against the index's period | Against its own period, which must be the same, if its end is tested or its values are counted | Four limits become an equality and two |
| A union, and then the first event | The first of each arm, and then of those | No merge |

Attrition is a second view that shares the steps up to the rules. One view with both would make each reader pay for the other's steps, or need a column that only one of them means.

## What the compilers lacked

These are millions of gates for the tallest slab, over 150 published definitions, at 104 days a year, 8 rows a day, 64 measurements a day and no yearly limit. Each row adds to those above it.

| | Median | Most | Most memory |
|---|---|---|---|
| The first SQL, on the compilers as they were | 45 | 5,747 | 2,134 MB |
| A probe sorts only a side that is out of order, unions are merged, and a period's dates ascend | 28 | 1,318 | 1,133 MB |
| One event of each day, closed up into as many slots as there are days | 26 | 418 | 338 MB |
| A test of a subquery's aggregate comes after its Attach, and an outer row's conditions stay above unions and groups | 17 | 413 | 338 MB |

Closing up was measured alone. Without it the mean is 36 in place of 28, and one definition needs 770 MB. But it costs about 40 gates for each bit and slot, so the median is 13.7 without it. The worst case decided.

Queries written by hand gained too:

| | Before | After |
|---|---|---|
| Every condition joined to its observation period, and then an `EXISTS` | 842, and 1,396 MB | 23, and 26 MB |
| The same for the first condition | 23 | 2.4 |
| At least two drugs within `INTERVAL '90 days'` | 85 | 15 |
| An overlap of two spans | 93 | 45 |
| Eras by a running sum and `GROUP BY` | 74 | 74 |

## On a node

`bench/atlas` ran the 150 on 45,000 made-up patients, over ten years, with up to 64 measurements a day and 1,000 a year. One node had eight cores of a busy machine. All gave ATLAS's persons, entries and days.
Under the cap (10, 10⁻⁷) with a vault, a count of persons took 56 ms at the median, and 144 to 182 at the 90th percentile, in two runs. The slowest took 3.7 and 5.6 s, and a load's first job waits about that long for slabs. The attrition took 36 to 38 ms.

Those 150 lack censoring, mapped codes, `RestrictVisit`, `VisitType`, gender, distinct counts, days after the index, death and eras. So 60 of them were each given one or two of those, and run with 64 measurements a day and no yearly limit on them.
Their numbers were compared with DuckDB's for the same SQL, which checks the engine. Only the naive evaluator checks the meaning. 56 ran under a real cap, and 58 once "two different values" was written as a least below a greatest, which needs no sort. The other two sort measurements by visit.

## Wrong guesses

- **That a concept set's `EXCEPT` is a hash join.** Its columns could be NULL, so its test was `IS NOT DISTINCT FROM`, and it was priced as every pair. That refused 3 of the 150.
- **That a scalar subquery is always an Attach.** A `WHERE` on its value made the join an inner one with a condition, and that was lowered by pairing the outer rows with every period. The totals were right, so only a count of probes showed it.
- **That `date - INTERVAL '30 days'` is an addition.** The cast to a timestamp was a table of every date, which hid the band from the planner and from lanes.
- **That a join to one row for each patient stays a join.** If nothing of that row is read, it becomes a test of the other side, which then counts spans. See [one row for each patient](one-row-for-each-patient.md).
- **That a demographic criterion on dates alone needs no person's row.** ATLAS joins that row in any case. The naive evaluator found this in 4 of its first 120 definitions.
- **That a custom era's offset is added after the exposures are joined.** It was, in older versions of Circe. The current one adds it before, so it bridges gaps too, and Ration follows that. None of the 150 has such an offset.

## What is left

About 2.5% of random definitions are refused at those limits. Two causes are known, both in definitions that keep all events. One is a sort of every measurement, as for `RestrictVisit` (636 MB). The other is a count of events by both their starts and their ends, which tries every pair.
A yearly limit on rows, which drafts propose, makes the tallest slab far lower. [Without one, slabs take three times the disk.](studies-in-nodes.md)

A running sum that numbers eras ascends in its window's order, but the rows have gone back to their own slots by then. So a `GROUP BY` of it sorts.
