# A second reading of the proofs for cohorts and slices

The question was whether any query, and any two datasets that differ in one patient, can make that patient lose more than the receipts say.
The proof under "Cohorts" in [the privacy argument](../docs/privacy.md#cohorts) was read against `query/bounding`, `cohortprice.go` and `outer.go`, rule by rule. No error was found in the price of noise.

## What was tried

| Check | Size | Result |
|---|---|---|
| [A search for each query's worst patient](../internal/query/worstpatient_test.go), with a grammar of its own. It has outer joins under a job's limits, NULL days, ties, negated anchors, public tables, percentiles, variances, `ROLLUP`, `CUBE` and a top-k that feeds an aggregate. It uses both kinds of noise and both kinds of cap. | 48,000 jobs | None lost more than it paid. In 18%, the loss came within a tenth of the price. |
| The same, with rows whose codes are newer than the job | 8,500 jobs | The same |
| [Each operator's bounds by themselves](../internal/query/operatorbounds_test.go) | 40,000 queries | None was passed. |
| Thirty patients who share days and IDs, together and apart | 8,000 queries | The results add up exactly. |
| Pairs of datasets on three nodes, with two tables. Sliced jobs alternate with appends, a source's replacements, corrections, deletions and added codes. The loss comes from the two answers and the receipt. | 144 histories | The loss reached the days' spend, and never passed it. Notes, charges, noise scales and spends were the same in both datasets. |
| Jobs that wait while codes are added and a lookup triples | 24 jobs | Each kept its lookup, and no newer code entered its slice. |
| A whole day's cap on one cohort, with 3,000 cells of one patient or none | 4 caps, from ε = 10 to ρ = 0.001 | The noise had the receipt's scale, within 4%. |

**The search alone is weaker than it looks.** Ten errors were planted in the bounds, and 6,000 queries showed seven. A price is a product of bounds, so one that is too low hides behind another that is too high.
The check of single operators showed the other three, within 2,500 queries. CI runs 300 of each, so give `-search.queries 20000` after a change to `query/bounding`.

[Whole histories](../internal/query/history_test.go) now have ten planted errors: in folds, in erasure, in reading unkept rows, in a job's limits, in the sum over tables and in time.

## What broke

| Fault | Now |
|---|---|
| The sizes of arrays and buckets were not paid for. | [A reserve](reserve-for-sizes.md) pays. |
| A scan's memory followed its exact rows, and later its segments' pages. An analyst can see a wait for memory, and many jobs average a fresh margin away. | See below. |
| A job that waited across an update took any two newer codes to be equal, so a join on codes counted too much. | Such rows are [left out](breaking-the-arguments.md). |
| The test of jitter allowed 100 ms for every job, where it had allowed 25. The product does need the longer one. | It allows over 25 ms only where the manual does. |

A wrong guess: a patient who is alone in a table's run seemed to decide whether its bucket has a segment there. Every run that a load covers gets one.

## Paying for memory

| What the reservation follows | Why not |
|---|---|
| The size class alone | It allows 26 million rows in a bucket, so every small dataset would reserve gigabytes, also under a huge cap. |
| Segments' pages | Their noise has a deviation of 1,250 rows. Fourteen days of 16 rows move that by ρ = 0.016, for each segment. |
| A fresh noisy count with no margin | It can be millions of rows too low, and a node could run out of memory. |
| **A fresh noisy count, with a margin of four deviations as far as the size class allows** | Chosen. A delay loses only 98.3% of its price, and the rest pays for this. |

Under a huge cap the count is nearly exact. Under a real one, a small dataset reserves far more than it uses. At ρ = 0.00002, the manual's ten analyses reserve 14 to 341 MiB for an empty bucket over three years, and up to 577 over ten.
None needs a second round on a node of 4 GiB. What this does to the rate of jobs under a real cap was not measured.

## Still not paid for

- A segment's pages, which [time and the cache](segment-format.md#time) can show. The figure above is what they could reveal if they were read exactly.
- Whether a load changed any row of a segment, which decides whether a later scan must build it or read it again.
- The memory of distinct counts on day blocks, until their dataset has migrated.
