# Late rows and shared tables

All but the last section describes commit c547455. [Buying shared tables](buying-shared-tables.md) says what was kept of it.

## The problem

Every load ended the tables of its days. With a nightly append over the last three days, each day bought its tables three times, with a third of the budget each. An append that nobody had
planned for, to a day that had spent its part, left that day with no tables for good, and with it every range across it.

## Options

`reporting` at seed 3, 3,000 jobs a day, 14 days, one run each. Each night's load goes back over two days.

| | Percent answered |
|---|---|
| No late rows at all | 56.3 |
| Buy again after each append, a third each time | 44.8 |
| Increments alone | 45.9 |
| Buy again, with 40% of the budget before a day has settled and 60% after | 47.5 |
| Increments, and 30% before | 49.4 |
| Increments, and 40% before (kept) | 49.7 |

**I expected increments to recover most of the loss, and alone they recover a tenth.** Each adds as much noise as the purchase has, so after two a day has three times the variance. That is just what
buying three times at a third gives. Only the two newest days gain. What helps is to wait: most days of a range have settled, and a table that is bought then has its noise once. For a range of L days, of which two are
unsettled, the best split gives a variance of (√2 + √(L − 2))² in place of 3L − 3. That is 45 against 87 for a month.

Increments stay because they add 2.2 points to that, and because they are the only answer to an append that nobody foresaw.

## How an increment is built

The argument for privacy is in `docs/tables.md` at c547455.

| Need | Taken | Set aside, unbuilt |
|---|---|---|
| The added rows | Scan the new block and the old one, and subtract. The old one is kept for an hour. | A block of late rows, or a mark on each row: a new format, for every dataset |
| Its price | The time of two scans. By the planner's prices that is under 1% of a day's cap for 55 tables. | No cost at all. A scan's time tells about every row of the block, also those that the purchase has had. |
| No row measured twice | The ID has the increment's place in its chain. | The load's version in the ID: each day would then be a run of its own in every receipt. |
| Appends in quick succession | One increment spans them. | One for each: the ledger charges only for a day's newest load. |

An increment that is not bought within 30 minutes, or before an erasure, ends its table. Subtracting across an erasure would release the erased rows a second time.

## A night of several loads

This section is about the buyer that replaced the one above, which has no increments. It knew how many days a night went back, from the median of three or more nights, but took each load for the night's last.

A real node was loaded in six ways, with days of 16 seconds (64 for the last row) and one shared table of 70% of the cap. These are the half-widths of a free week's count, on nine nights (three for the last row).

| Each night | Before | After |
|---|---|---|
| The new day | 4 | 4 |
| One append to the last three days | None on the third night, 20 for four more, then 7 | 6 to 7 |
| The new day, and then late rows | None on the third night, then 17 to 29 | 7 to 8 |
| Late rows, and then the new day | 18 to 24 from the third night | 37 on the third night, 20 for four more, then 8 |
| Eight senders, each for three days | No free answer after the first night | 7 to 11 |
| 200 appends to the new day | 4, 6, 9 | 5, 5, 5 |

The catalog now remembers each table's last 13 nights. The buyer goes by the furthest from the first night on, and by the second furthest from the seventh, because the two errors are unequal. A day that was too careful tops up later and loses nothing.
A day that was too bold has 16 times the variance for good. That is what the fourth row still shows: its first late load came before any night had had one.

Late rows still cost `reporting` about nine points, since three purchases share one limit. On seed 601 its fourth week falls from 62.2% to 53.7% with two earlier days, and to 51.6% with three. At 30,000 jobs a day it falls from 56.5% to 47.9%.
With two replaced days, giving the lasting purchase 2, 3 or 5 parts answered 51.9%, 52.0% and 50.5% on seed 12, and the earlier fixed 40% answered 51.8%. The simulator has one load a night, so it cannot show the faults above.
