# Trying shared tables on real processes

This is a trial of [shared tables](buying-shared-tables.md) by somebody who did not write them. The code was read before the trial's scripts were written.

## What held

| Promise | Trial | Result |
|---|---|---|
| No bias, and intervals cover 95% | Two tables, 150 days, 15% NULLs in each column. 33 counts, sums, means, variances and ratios by day, against DuckDB. Again after late rows and replaced days, and after new codes and a new column. | 97% to 98% of 12,450 to 16,050 cells in each phase. Cells of different queries share noise. Ratios whose parts read the same cells have intervals up to 2.7 times too wide. |
| Charged once | 600 purchases, while nodes were killed nine times | Each day spent exactly what was declared. |
| Never lost | With a vault, every disk was emptied just after a load. Later the whole cluster's folder was rolled back. | The rolled-back cluster gave 503. After each restore, spend was the purchases plus the allowance, retries kept their bytes, and the audit passed. |
| Free answers | A retry through each node; a limit of 0; `audit receipts` | Identical; refused; listed |
| A dataset of 0.3.0 | Eight analysts asked one question | Nothing was bought until `--percent`. |
| Prices | The receipts of counts, sums and variances, at 2 and 3 rows a day | Each sensitivity is the rows times the width to its power, and the noise costs 99.9% of the charge. |

## What broke

| Fault | Cause | Rule now |
|---|---|---|
| With several tables, a third of the counts got no reply. | A count was matched with the column at the same position in another table, and panicked. The chooser and the buyer run that code too. | Other tables are passed over first. |
| Five analysts of 300 had 75% of the cap spent on all of 700 days. Together they paid 0.1%. | The part of all jobs says nothing of how many analysts there are. And a job of 700 days counted as if it came every week for 700 days. | Each analyst has a *stake* of 16 equal shares, or their limit, and justifies half of it. Demand counts for four weeks. They now have nothing bought. |
| Two analysts, with one nearly free question, spread a crowd's 75% from 7 days to 700. | Reach went by 1% of the jobs. | The stakes of those who reach a day must cover its cost. |
| Most ways to load each night used up every day's limit. | [Late rows](late-rows.md#a-night-of-several-loads) | |

The stakes cost `reporting` 0.4 points on seed 601 (62.2% against 62.6%). Their price is that a cluster needs a tenth of its analysts to ask before shared tables can have all 75%.
Analysts who change their questions every week can have their stakes spent again on the same old days, up to the limit.

## The privacy argument

No attack was found that releases more than is charged. These were followed through the code:

- **One noise on two contents.** A purchase is charged only for the version that its job names, and the noise's key covers the exact totals.
- **Rows in the choice.** The chooser, the reach and each price read requests, settings and the commit times of loads. The size of a free answer decides whether its job pays, but follows from released cells.
- **Sparing other tables' counters in a fold.** A day's spend adds up each column by itself, and a load moves no stored row of another table to another value.

Two things follow from the design, and a steward should know them. A small limit does not bound what an analyst learns from free answers. And with no vault, a rollback that forgets purchases has them bought again with no analyst's help.
One weakness was reasoned and not reproduced: a node that outlives such a rollback keeps its longer list of purchases until it restarts, and misses as many new ones. A node now names its last purchase when it asks for more, and starts again if the shard has another in that place.

## A second reading of three fault tests

| Change | Verdict |
|---|---|
| The model wants no rows kept for a job that a restart with no vault has forgotten | Right. It excuses only jobs that had ended at that home, and the manual says that those are lost. |
| The simulation gave up any purchase that was refused | Too loose: a ledger that refused every purchase would pass. One is now sent again while the model has room for it, and may never be refused once it is charged. Refusals are still believed after a restore or a rollback, where the model lacks the write-off. 600 seeds pass. |
| The random-fault test allowed a day any spend up to one purchase for each load | Too loose: a double charge passed. Spend must now equal the purchases' receipts, each whole and for a load of its own, and the audit needs a receipt for every charge. |

## Where `reporting` loses its points

On seed 12, in the fourth week at 1,500 jobs a day, in percent of all jobs:

| Shared tables | Jobs | Answered |
|---|---|---|
| Suffice | 50.7 | 50.7 |
| Have under twice the variance asked | 8.9 | 1.9 |
| Are coarser still | 17.6 | 1.6 |
| Are missing on some days | 4.8 | 0.8 |
| Could answer, but none is chosen | 15.3 | 5.1 |
| Cannot answer | 2.4 | 1.2 |

With every day alike, the chooser's estimate is 53.0% from 66% of the cap, 55.0% from 80%, 57.7% from all of it, and 59.0% with an optimiser as well. The design's model has 62% to 63% for shared tables alone.
So of those twelve points, about two go on the cold start and on choices that drift, five on the cap that slices get, and one on the split. The last three or four are not explained. Slices win back eleven at 1,500 a day, and four or five at 30,000.

Each remedy was run once on seeds 11 to 13 at 1,500 a day, and on seed 12 at 30,000. These are the fourth week's means. **None was kept.**

| | 1,500 | 30,000 |
|---|---|---|
| As built | 61.9 | 55.2 |
| 1.1, 1.35 and 1.5 times the jobs' part, in place of 1.25 | 60.0, 60.4, 60.7 | not run, 55.1, 54.7 |
| 1.6 times, and a reserve of 1/64 | 60.5 | 54.8 |
| An optimiser that follows each shared table's part in the variance of jobs near their limit, and slightly prefers jobs that slices find dear | 61.6 | 54.6, at 1.5 times |
| The same, with a strong preference | 60.7 | 52.6, at 1.5 times |
| No new choice after the fifth day | 61.4 | |
| Topping up only for a third or more | 62.0 | |
| The scheduler's levels times 0.6 and 1.8 | 61.4, 61.5 | |
| Three times its foresight | 61.9 | |
| 2% kept for newcomers in place of 9%, which modest jobs need | 62.3 | |

**A wrong guess.** On days 9 to 16 of one seed the optimiser with a strong preference gained up to 1.7 points, and looked like the answer. It lost 1.2 in the fourth week.
Without a preference it gained nothing, nor did 128 shared tables, nor bands five times finer.

On seeds that nothing was tried on, the fourth week has 62.2%, 63.1% and 60.9% at 1,500 a day (601 to 603), and 56.5% and 56.6% at 30,000. **Both aims are still missed.** A live cluster answered 64.9% in its second week, where the simulator gave 64.6%.
Settings seem to be at their best, so the rest needs a new mechanism: shared tables over whole weeks or months, or paying only for the accuracy that a free answer lacks.

`exploring` at 30,000 a day has 8.6% on seed 501. By day 20 nearly every day that is over two months old has spent 90% of its cap. It had 8.0% and 8.5% with 0.4 and 2 times the foresight, 8.7% with half the levels, and 8.3% with less kept for newcomers.

## Speed

A week's count at one facility, beside 29 shared tables, on three nodes of four threads with two shards. Adding up cells took 17% of all processor time, because nearly every cell was added to one number in memory. By runs of cells it takes 1.6%.

| One run each, at a machine load of 13 | Before | After |
|---|---|---|
| Median at 200 jobs a second | 2.7 ms | 2.5 ms |
| Jobs a second, from 200 clients and equally busy analysts | 13,677 | 13,962 |

So the aims of 3 ms and 10,000 are met, but not by this change. At a load of 72 the old code had 3.8 ms and 8,167. With the standard mix's uneven analysts, three runs each gave 9,126 to 9,377 before and 8,865 to 9,398 after. What limits that was not found.

## Later

[Excerpts](excerpts.md) make a paid answer's top ten free, and [six more mechanisms](trying-for-more-answers.md) were tried for the missed aims.
