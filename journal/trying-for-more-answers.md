# Six tries for more answers

## The problem

`reporting` has about 62% of 1,500 jobs a day answered and 56% of 30,000, against aims of 65% and 60%. `exploring` has under 9% at 30,000, against 10%. [Settings are at their best](trying-shared-tables.md), so these are new mechanisms.
**None was kept, and all three aims are still missed.** The commit "Try six ways to answer more jobs" has the simulator's versions.

The generators were checked first. `reporting`, `shifting` and `one-offs` differ from commit c547455 only by hooks for other workloads. `exploring` has the stated conditions, keys and widths. It selects one count or sum, since only those can ask for an error.

## What each gains by itself

These are percentages of the fourth week's jobs, on seed 12, one run each.

| `reporting` | 1,500 a day | 30,000 |
|---|---|---|
| As built | 61.7 | 55.3 |
| **Pay only for the precision that shared tables lack** | 63.4 | 56.4 |
| Draw a paid answer's noise by day, so that tomorrow's window pays only for its new day | 61.3 | 56.2 |
| Both of those | 62.3 | 57.3 |
| Count the repeats of an unpaid job once in the forecast | 61.9 | 55.7 |
| Join the bands of several shared tables, up to 2 and 5 times a request's cells | 61.1, 58.9 | |
| [Excerpts](excerpts.md), which were built for another reason. The trace asks for no top tens. | 61.7 | 55.3 |

On seeds 11 and 13, paying for the lack gave 64.7 against 63.4, and 62.5 against 60.7.

| `exploring` | 1,500 a day | 30,000 |
|---|---|---|
| As built | 28.1 | 7.3 |
| A pair of columns counts as a column of its own, if one column leaves 10%, 5% or any part of the values | 27.3, 27.0, 24.6 | 3.4, at 5% |
| A range that reaches a number's end counts as 30% or 50% broad, since all such ranges overlap | 28.7, 28.5 | No change over ten days: 11.1 |

Pairs are not true nesting. Each pair has its own largest counter, and 55 of those waste more than narrower slices save. True nesting needs another ledger, and was not tried.

## Shared tables over several days

A patient has at most 3 days in any 18, so a table of a fortnight costs each day under a quarter of what 14 daily ones do. But windows slide, and their ends need the daily ones.
This was calculated and not simulated: one count, by least squares over days and aligned blocks, with the windows, lags, series and errors of `reporting`. The last column is the mean over budgets from 0.3% to 10% of a cap.

| Budget | Variance of 7 days | 30 | 90 | Answered |
|---|---|---|---|---|
| All on days | 3.5 | 15.0 | 45.0 | 49.7 |
| 25% on weeks | 3.8 | 12.4 | 34.9 | 51.4 |
| 15% on fortnights | 3.9 | 11.9 | 31.2 | 51.6 |
| 15% on each of those | 4.1 | 11.1 | 28.2 | 52.0 |
| 10% on runs of 28 days | 3.8 | 13.6 | 32.3 | 50.4 |

That is two points, of the four fifths of jobs that shared tables serve.

## Why none was built

Paying for the lack is the best, with 1.6 points at 1,500 a day and 1.1 at 30,000. It reaches neither aim. A charged answer would then also depend on purchases, so a pin would have to name them, a load would outdate a waiting job's price,
and a price would no longer follow from its request. With blocks of days as well, it might just reach 65%, and about 58% at 30,000. Those are the two to build if the aims are worth that.

Exact Gaussian accounting was not tried, since [the discrete Gaussian does not satisfy it](accounting.md#not-built). An error already buys the widest noise whose exact interval meets it.

## Where it stands

On seeds that nothing was tried on, `reporting`'s fourth week has 61.3%, 62.3% and 59.2% at 1,500 a day (701 to 703), and 55.0% and 56.6% at 30,000. `exploring` has 8.7% at 30,000, over 20 days of seed 701.
Three nodes with four shards replayed 28 days of 15 seconds each, on seed 704. They answered 62.0% of the fourth week, where the simulator gave 62.2%, and no charge or spend was wrong.

About 0.6% of `reporting`'s jobs contradict themselves, as in `diagnosis = 'F18' AND diagnosis = 'G13'`. The planner refuses those free, and they count as unanswered in all these figures.

## Wrong guesses

- **That repeats hid a large gain.** At 30,000 a day a standing question comes six times, and each refused try counts towards its analyst's rate. Counting them once gave 0.4.
- **That blocks of days could gain nothing under 24 days.** I had forgotten that those days must be spread over the year.
