# Intervals for rows that noise picks

## The problem

The top 25 of 70,000 codes had 13 with no rows. One read 691, from 350 to 1,032. Each interval covered 95% by itself, but `ORDER BY ... LIMIT` shows just the
rows whose noise was largest, and all of those miss.

## The options

| Option | Width for 70,000 groups | Why not |
|---|---|---|
| A note alone | 1.96 σ | The manual had one, and the intervals were still wrong. |
| Bound the share of shown rows that miss (Benjamini and Yekutieli) | 4.3 σ for 25 rows | Under `HAVING` the width depends on the answer, so no quote could give it. |
| Condition on the picking, with a truncated normal | Near 1.96 σ for a clear winner, unbounded at a near tie | It needs a formula for each kind of aggregate and ordering, and gives no quote either. |
| Make the intervals of all groups hold together | 5.1 σ | Chosen |

Each interval may miss only its share of the 5%, which is divided among all groups and aggregates. If all hold, the shown ones do, however they were picked. The code for
`GREATEST` already widened intervals so. This reads only noisy numbers and public scales, so it costs no privacy.

Gaussian noise below a scale of 0.2 used to count as none, since one draw in 100,000 is not 0. Among 70,000 groups that is no longer rare, so picked rows use 0.14.

## What `error` promises

It promises the half-width of the intervals that the answer shows, as the manual always said. For 70,000 groups that takes about 6.8 times the ρ. The alternative was to keep the price
and show intervals 2.6 times as wide as asked, which a program that does not read them would never notice.

## The mark

A row may be empty if none of its aggregates' intervals shows that it has a row. A new field would make every verifier of 0.3.0 reject the answer, because receipts hash
the fields. So the mark is a note of a fixed form, which the clients turn into a column.

## Jobs that wait through an upgrade

A waiting job has released nothing, so it can change its sampler. The home plans it again just before the charge, off its loop, and the charge stores the sampler that is right.
If the job would now be refused, or its noise no longer fits, the home cancels it. Deciding this when the answer is computed, as 0.3.0 did, is too late: the job has paid by then.

A first trial on real processes still gave such a job the old sampler: it came to fit before the catalog knew that every node was upgraded, which takes about 10 seconds. A wait of 30 seconds mended only that window.
Now such a job waits until its shard has heard of the upgrade, and a new one gets 503. See [the trial](trial-of-queries.md).
