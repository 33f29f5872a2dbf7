# Sharing what slices free

## The problem

With [slices](slices.md), jobs about different facilities share one budget. But the default policy still judged each job by its whole cost, so it answered 20% of `reporting` where a model gave 52%.

Figures are the percent of all jobs answered under (10, 10⁻⁷) and 24 days a year, by `ration sim --reuse`. Tuning used seed 1, for 56 days at 1,500 jobs a day and for 20 days at 30,000.

## A price for a slice

The dual of the linear program says what a slice should cost. Each column's values share the price of the day, and the values with the largest counters bear it. So each rule below counts a job's sliced cost
at some weight, and leaves appetites and levels as they were. Let p be the slice's popularity, f how full its counter is, and the *rise* the part of the job that lifts the column's largest counter.

| Weight | `reporting` | `one-offs` | `exploring` | `reporting`, 30,000 | `one-offs`, 30,000 |
|---|---|---|---|---|---|
| 1, as before | 20.1 | 24.1 | 18.9 | | |
| 1 for the rise, and 0 for the rest | 21.2 | 33.0 | 19.0 | 6.6 | 6.9 |
| p | 42.5 | 55.1 | 23.4 | 24.1 | 26.9 |
| p × (counter / the column's mean counter)³ | 48.4 | 56.4 | 26.4 | 26.6 | 27.1 |
| p^(1 − f) for the rise, and 0 for the rest | 49.0 | 60.3 | 26.5 | 31.1 | 28.6 |
| **The same, with p × (counter / twice the largest)² for the rest** | 49.5 | 60.6 | 26.3 | 31.5 | 29.8 |
| ... without "twice" | 49.9 | 60.6 | 26.0 | 30.3 | 29.7 |
| ... with p fixed at 0.1, which needs no votes | 43.7 | 50.6 | 25.5 | 25.7 | 20.6 |

Below the first row, these trials dropped a job that did not fit on arrival, and the forecast weighed demand by p. The commit "Try nineteen prices for a slice" has all the rules.

Popularity could have been the slice's part of the declared values. But one value of `cost` is 1/4,096 of them, and nobody else would share its rise. Votes also see that a few of 74,000 codes get most of the
questions, and one analyst cannot cast two.

## Wrong guesses

- **I blamed the price for a fault elsewhere.** For five rounds every rule stopped near 45, 57, 23, 27 and 22. Multiplying the forecast by 3 or 4 helped, which should have told me that jobs were getting in past their
  appetite. I had given the discount to the rule for an analyst's first large job too. Taking shared slices out of that rule gained 3 to 8 points, and the multiplier then cost 1 to 5, so it went.
- **Keeping that rule without the discount** still cost `exploring` 2 points, also when it was scaled by p or kept to an analyst's very first job. It stays for a slice with all of its column's votes, so that a
  first query on a new dataset runs as it did.
- **The insurance for modest jobs is not the gap.** With a tenth of it, no workload gained over 0.1, and two blocks were exhausted.

## Checks

[The manual](../docs/scheduler.md#how-many-jobs-a-cap-answers) has the figures for a new seed. `exploring` at 30,000 jobs a day misses its target of 10%, and `reporting` is 2 and 4 points under the model.
The bound on the counters' size is not the cause: `exploring` answers 8.1% on seed 1 with it and without.

Few jobs in these traces are modest after the warm-up. So I added 120 newcomers to five of them, each with one modest job on a whole year, and all that were scored ran within 5 minutes.
A busy intruder is stopped by their own rate of jobs, so I also tried sparse ones, who send one large job on one value every day or every four. The worst cost the others 0.6 points of `reporting`.

## What an analyst has asked

Accounts add up what was asked, to tell which jobs are modest. Doing that by the rule for slices would take another set of counters for each analyst, which refused jobs would fill. So only the base of an ask
is recorded. That is never too much, so every modest job passes. Actual spend still stops at a share.

## A quarter of the cap on one count

A first job has almost no appetite, so it could take a block's whole advance, and the next job had to wait for a step. Now a level lends one analyst at most a tenth of the cap between steps, or 32 shares if that
is more. A tenth is what a first query on a new dataset was already promised. With up to 128 analysts nothing changes, and the 22 older traces answer the same shares as before, at seed 201.

## The queue ahead

Each home adds up what its waiting jobs need of each day, by powers of two of their cost. A job's wait counts those that cost no more, since unlocked budget goes to whatever fits first. Counting all would let one
hopeless job tell everybody "never". Jobs ahead may expire, so a job can now run before the time named: 66% of those given one do on `weekly`, and none on the other 21 traces.

## The counters' size

A pass or a quote needs a column's largest counter and those of its own slices. So a shard sends the tree only along those slices' edges, and one part for each subtree beside them.

One job with 64 ranges can add over 2,000 steps to a shard's counters. I considered charging each step on the base, but a price that stops an attacker would take about a third of the cap from varied queries (calculated).
Each run of 28 days now counts steps instead. One analyst can add about 8,000, and all together 262,144. Past that, the shard charges on the base and logs that it did.
