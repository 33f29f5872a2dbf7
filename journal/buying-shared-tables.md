# Buying shared tables beside slices

## The problem

With slices alone, `reporting` had 50% of 1,500 jobs a day answered and 31% of 30,000, against aims of 65% and 60%. [The first shared tables](shared-tables.md) reached 56% and 58% with no slices, but took 90% of the cap,
had an optimiser of their own, and gave the ledger and the audit special rules for late rows.

## Privacy

A purchase is a charged job of one day, on the base. It is priced by the code that prices any scan, and nothing is ever released for less than that price. So the argument for the cap, the vault's ceilings and restores do not change.
A free answer reads only stored answers of purchases. The choice reads only requests, settings and the times of loads.

A load of one table now spares the counters of the other tables' columns. A fold exists because a stored row may take another value and be paid for under both. A load changes no stored row of another table, so for those it is at most an append.
The test of a claim's version still counts every fold, which only sends a job round again.

## What was chosen

| Need | Taken | Set aside |
|---|---|---|
| Combining | Least squares for a count whose conditions and keys each read one column. The closed form needs all shared tables to divide a column alike, and bands do not. So its weights are used, and the variance of those weights is worked out exactly. | Solving the normal equations for each job: not built |
| Late rows | A load ends the day's purchases. Waiting for the expected sources avoids most such loads, and a sixteenth is kept for the rest. | [Increments](late-rows.md). They gained 2.2 points, but paid less than their noise's price, and subtracted two versions of the rows. Seven ended a purchase, and a night may now have 200 appends. |
| Keeping a free answer | Whole, in its job's record. It is then shipped and restored with the log. | The answer store above 2 kB: a restore computes lost answers again from their seeds, and these have none. |
| An equal share | It stays a part of the whole cap. | A part of what shared tables leave: jobs that were modest would stop being so. |

## What each part gains

`reporting`, seed 1, 1,500 jobs a day, days 11 to 20, one run each. The figures are percentages of all jobs.

| | Answered | From shared tables |
|---|---|---|
| No shared tables | 50.2 | 0 |
| Budget in proportion to requests | 64.3 | 50.5 |
| ... to their power 0.7 | 64.7 | 53.2 |
| ... to their square root | 63.7 | 51.9 |
| The power 0.7, bought back to 99% of the jobs' reach in place of 95%, and topped up from a tenth in place of a fifth | 65.2 | 53.7 |
| The same with the power 3/4, which needs only square roots (kept) | 64.8 | 53.4 |
| ... if the scheduler keeps nothing for them in the first two days | 62.2 | 51.5 |

Least squares gains less than the 3 to 5 points that a model promised: over days 5 to 8, 63.3% against 62.5% for averaging only the shared tables that fit. Slices answer about half of the jobs that it would have.
At 30,000 jobs a day and on those days, 52.6% are answered. That is 49.1% without the scheduler's reserve, 52.7% with 1.5 times the jobs' part in place of 1.25, and about a point more if purchases may leave analysts
only 2.5% of a day's cap in place of 10%. That last was not kept, since modest jobs need the room.

**A wrong guess.** The first run answered 57.3%, and I blamed the first day's paid jobs. Having the scheduler keep the shared tables' part for two days gave only 58.2%. The cause was the rule that lets a request count for a finer shared table:
it gave the counts by facility to `sum(length_of_stay) by facility`, which has twice the cells and spends half its budget on sums. A request now counts only for one with the same columns and measures.

## What is missed

On seed 501, which no setting was chosen on, `reporting` has 60.9% and 56.4% answered. The fourth week of seed 502 has 59.3% at 1,500 a day. At 30,000 a day the chooser's own estimate, with every day alike, is only about 52% from shared tables,
so a better start alone would not close the gap.

## Speed

A week's count at one facility, on three nodes of three cores each with four shards, beside the shared tables that demand had chosen. The machine was busy, and each figure is of one run.

| | Free | Paid |
|---|---|---|
| Median at 200 jobs a second | 7.8 ms | 13.6 ms |
| Jobs a second, from 200 clients | 4,479 | 522 |

The aims of 3 ms and 10,000 a second are not shown. No profile was taken.

## The rules of the choice

Once a day, starting a day after the first load, Ration reads each analyst's newest 16 jobs of the last week. So a flood
of jobs counts for no more than steady use. Refused jobs count too, but those with `--reuse=false` don't. Nothing is
bought for a job that the declared shared tables answer, that its analyst may no longer send, or whose answer has
over 65,536 noisy numbers.

- A shared table must answer jobs of five analysts. Its budget grows with the number of its jobs, to the power 3/4.
- If the chosen shared tables would answer 40% of all jobs, they take half of the cap, and so on in proportion.
- None takes more than its distinct jobs would pay by themselves in four weeks, or is bought for [ages that they don't read](bugs/purchases-that-nobody-asked-for.md).
- One analyst's jobs justify at most 8 equal shares, or half of that analyst's limit. So five analysts among 900 can
  have 4.4% of a cap spent. That holds over a day's whole life: what earlier choices have spent there counts too.
- Each is bought as far back as 99% of its jobs reach, but only as far as the analysts who ask about those days justify
  half of its cost.

To save budget for later loads, Ration assumes that each table will be loaded as it was on its last 13 nights:

- **If loads went back over earlier days,** those days divide their budget. They take one part for each load to come,
  and three parts for the last purchase. So if each night covers two earlier days too, a day spends 20%, 20% and 60%.
- **If loads kept coming after a day was complete,** a day waits until tonight's loading has lasted as long as usual,
  and then for 15 minutes without a load. Jobs about that day pay meanwhile.
- **After a load that nobody expected,** a day waits for 15 minutes without another. It may have only a sixteenth of its
  budget for shared tables left, which makes their noise four times as large.

New codes and columns end no shared table, unless they take it past 20,000 cells. Nor do erasures and merges,
[up to 1% of the patients](../docs/erasure.md#paid-totals).

With `--days N`: Before the first load, it means the newest N while the history comes in. That ends with the first later load that follows on from a day in the last three months, or that adds at most twice as many days as have passed since the last load of new days.

## Why a free answer is right

**No bias.** A shared table fits a job only if all rows of a cell count alike for it. Each of the job's statistics is
then a weighted sum of cells, whose noises have mean 0. The weights follow from the sizes of the noises alone. A count
also uses shared tables that have only some of its columns, by least squares. For example, `count by facility` improves
a count of the women at one facility. Other statistics average the shared tables that fit.

**Intervals.** The noises of different cells and purchases are independent, so the variance of that sum is known. Each
group is given the variance of the noisiest. Where k statistics of a mean or a ratio read one cell, their variances are
multiplied by k, which covers any correlation. The rows of one answer may have some noise in common.

**Faults.** A purchase's ID names the shared table, the day and how many purchases came before. So any node may send it,
and it is charged once. A free answer is stored in its job's record before it is sent, so a retry is identical. The
ledger rejects the answer if the node had missed a load or a change of settings. If a purchase can't be read, the job
does without it, or waits up to two minutes and is then refused. [Both verifiers](../docs/auditor.md#receipt-formats-3-to-5) check each answer's purchases.
