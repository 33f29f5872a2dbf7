# Shared tables

This describes commit c547455. [Buying shared tables](buying-shared-tables.md) says what was kept of it.

## The problem

Under a cap that protects patients, `ration sim` answered 5.0% of 30,000 routine jobs a day, and 4.4 of those points were exact repeats. The aim was 60% and twenty times
as many, and 50% at 1,500 a day. The first design answered 49% and 39% of two workloads, and 50% and 46% at 1,500 a day. The second meets the aim at 1,500 a day, and **still misses 60%**. Its figures are in
`docs/tables.md` at c547455, with the argument for privacy and against bias. The workloads were written before the first run, and not changed after it.

## What was built on what

| Need | Taken | Set aside, unbuilt |
|---|---|---|
| Buy a table | A job of one day, by a user who has no token. It needs no hold, and the finisher, receipts and the audit serve it as they are. | One job for a run of days: fewer charges, but a load would end part of a release. |
| Buy it once | Its ID names the table, the day and the purchases before it. A try that does not fit leaves no record. | A buyer with state of its own |
| Retry an answer from tables | The node adds up, and the home records the answer, or its key above 2 kB | Recording only the sources: a quarter has hundreds, and the arithmetic could never change. |
| Count demand | Once a day, read each analyst's 16 newest jobs from the index. It costs a job nothing, outlives faults, and caps a flooder by itself. | Samples gathered from every node |
| Combine tables | A mean for each day, weighted by inverse variance, which for a count also takes in its total less the rest | Least squares over all marginals |

## The first design

Commit 40fec2a has it. Each turn gives the next part of the budget to the table and amount that finish most of the sampled jobs for each unit. On `reporting`, seed 1, 1,500 jobs a day, one run each:

| | Percent answered |
|---|---|
| No tables (42 days) | 12.1 |
| As kept | 51.7 |
| Without the discount for what earlier days have | 50.9 |
| With a discount of 0.8 in place of 0.5 | 51.9 |
| Keeping 16% of the tables' budget for later choices | 51.0 |
| 90% of the cap in place of 75% | 52.9 |

Part of the rest is out of any table's reach. A quarter to within 50 needs ρ = 0.07 a day from
a daily table with one cell to read, and a day's cap is 0.056.

**Wrong guesses.**

- Joining the bands of all jobs with the same columns spent 62% of the cap on one-off questions, in a trace of 200 analysts. Such tables fit the sample and no later job. A job now
  counts only if three analysts have asked with its columns and bands, and 2.3% is spent in the trace of 900.
- Trying every job on every candidate did not finish 42 simulated days in ten minutes, since a national count fits every cell of every table. Tables with over 16 times
  the cells that a job needs are now passed over. With both rules a simulated day takes under 2 s.
- Scaling the scheduler's insurance to what tables leave changed 48.0% to 47.9%, and was dropped. Keeping more for silent analysts, which was done
  [for latecomers](scheduler-policy.md#latecomers), raised it to 50.4%, probably because the first day's paid jobs then leave old days more room for tables.

## What the unanswered jobs had in common

The last day of `reporting`, seed 1, at 10,000 jobs a day, under the first design:

| Percent of jobs | |
|---|---|
| 50.7 | Tables answered them. |
| 4.6 | Today's tables would have, and earlier days lacked those. |
| 8.3, 7.4 and 12.9 | They needed up to twice the precision, up to four times, or more. |
| 13.9 | No table fitted: nearly all sums, one-off questions and rare bands. |
| 1.8 | No table could. |

So twice the precision is worth about 8 points, and no one change gives that. Paid jobs had a quarter of the cap, and answered 0.3% of the jobs with it. And the first day's paid jobs took 23% to 45% of
each day that they reached, before any table was chosen. Every range crosses those days for the next three months.

## The second design

`reporting`, seed 3, 3,000 jobs a day, one run each, with one part taken out at a time:

| | Percent answered |
|---|---|
| All but the last row below | 56.7 |
| Without the smooth start, so moving one table at a time | 50.8 |
| Without a count's total | 53.3 |
| With 75% of the cap in place of 90% | 54.1 |
| With 95% | 56.9 |
| Without the scheduler keeping the tables' part in a dataset's first days | 55.1 |
| Planning for all of the budget in place of 90% | 56.3 |
| Keeping the last choice unless a new one is 3% better (kept) | 57.3, and on `shifting` 51.3 against 50.0 |

Two more changes were measured on the way, at 6 days. Holding the first hour's advance to a tenth of the cap, and letting tables have their part of the whole cap, took 44.9 to 51.9. Giving a day that is short
the same part of every table, in place of the first ones whole, took 53.5 to 56.1.

**Wrong guesses.**

- I took the chooser for the main loss. On days that are all alike, the search by price, the smooth ascent and both together answer 56.4%, 56.5% and 57.9%. What matters more is that one day's choice is like
  the next, since a job needs all of its days. That is probably why the smooth start is worth so much more in a replay.
- Counting a job for less if the last choice did not answer it changed nothing, and was dropped.
- Five one-off questions that were alike by chance took 34% of the cap for a day, since each would have paid more than that. There is now a least price, and `one-offs` spends nothing to speak of.
- Two tables of equal worth, of which one fitted, were both left out: at each price they came and went together. A last pass now fills the budget.

**Tables over several days** were worked out and not built. Give a part of the budget to fixed runs of days, and combine them with daily tables by least squares. These are the variances of a range that ends on the
newest day, over those of daily tables alone:

| | 7 days | 14 | 30 | 90 | Geometric mean over `reporting` |
|---|---|---|---|---|---|
| A fifth on weeks | 1.06 | 0.93 | 0.85 | 0.81 | 0.92 |
| A fifth on fortnights | 1.18 | 1.00 | 0.77 | 0.64 | 0.90 |
| A fifth on 28 days | 1.23 | 1.18 | 0.94 | 0.62 | 0.99 |

A tenth less variance is about one point, and one load would end a whole run's table.

## Not built

Sums are 6% of `reporting` and 13% of `shifting`, and few are answered. A table of sums spends half of its budget on counts that other tables have. Taking those from the tables of counts would make it up to four times cheaper.
[Late rows](late-rows.md) have their own entry.
