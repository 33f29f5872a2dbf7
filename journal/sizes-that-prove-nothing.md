# Sizes that prove nothing

## The problem

A segment's planes have room for its rows and for some secret spare rows, rounded up to pages of 32,768. Format 6 draws the spare rows once, as the sum of two uniform numbers. That fails in two ways which no ρ can express.

- The noise has ends. So [one size proves](breaking-the-arguments.md#the-reserve-it-pays-for-what-it-lists-and-not-for-a-segments-pages) that a patient is there with a chance of 5 × 10⁻⁵, and can lose ρ = 1.1 short of that.
- It never changes. So if a load or an erasure of one patient changes a size, they had rows there. That has a chance of up to 1%.

## The rule

**Format 7 draws two numbers of spare rows, each as a scan's delay is drawn.** One is fixed for the table, bucket and period. The other is drawn afresh by every load that covers the period, from the bucket's secret seed and that load's stamp. So does a cut of the bucket, which may cost one part more.
Each is the sum of 12 exponential draws, rounded down to whole rows. Let Δ be the most rows that a patient can have in a segment. A draw's mean is 100Δ/12, but between 128 and 5,461. So the deviation is as before. The mean is too while Δ is at most 15, and from Δ = 31 on it is twice as large: 64,000 rows and not 32,000 for the labs of `health`.
I first kept the mean, and an existing test showed that one patient then changed twice as many sizes.

## The argument

Let Δ be at most 655, so that a patient moves a count by *u* ≤ 0.12 of a draw's mean. Suppose that an analyst reads every size exactly, and even unrounded.

1. **One size is impossible without the patient, or with them,** only if the 24 draws add up to less than *u*. That has a chance below *u*²⁴/24!, which is 2 × 10⁻⁴⁶.
2. **Given all other sizes,** the fixed part may be known, and the fresh part is not. So the chance for each size is below *u*¹²/12!, which is 2 × 10⁻²⁰.
3. **Each part loses at most ρ = 0.0008** at α = 4.29, outside an event of a chance below 10⁻¹⁵. A test integrates that, as for [a delay](../docs/privacy.md#why-a-delay-is-worth-its-price). Rounding a part down changes nothing, since shifts are whole rows.
4. **All sizes at which the patient has one and the same number of rows count as one part together,** since the fixed part can take up that shift. Every other size counts as one more.

So no size proves anything beyond δ. The loss is 0.0008 for a segment that was loaded once, however often it is rewritten. If it was loaded in 28 nights it is at most 0.023, and after the patient's erasure there is one part more for each size before that or each size since, whichever are fewer.
These bounds ignore the rounding. A size tells nothing unless the count is within a few deviations of a page's end, and the deviation is 630 rows for the manual's `visits`.

Above Δ = 655 the chance in step 2 grows: it is 4 × 10⁻¹⁵ at 1,800 rows, and 2 × 10⁻⁹ at 5,400.

## What is left

**No budget pays for that loss,** so it stays a known issue for nodes that lack memory. On other nodes [no read shows a size](waiting-for-cold-work.md), and a page moves a scan [by 2.3 µs at most](segment-format.md#time). A segment of format 6 keeps its old room until a load or an erasure covers it, and so does one that a migration or an unfinished upgrade writes.

| A way to pay | Why it was not built |
|---|---|
| Thresholds from the reserve | [Up to 32 million spare rows](reading-only-paid-days.md#paying-from-the-reserve-worked-out) in each segment |
| This noise from the reserve, with [a series](repeated-scans.md) over a segment's loads | It needs a margin of 4 deviations and not 40. But by calculation the labs of `health` would have 2 million spare rows after 28 loads, and more with every erasure. |
| A noisy count of each day, added up | Appends and erasures would then cost nothing more. Those labs would still have about a million spare rows, and a feed that replaces its last month each night far more. |

## The upgrade

All keepers must write the same bytes. So a load carries a rule once every node has this release, and a bucket writes format 7 from its first such load on. Its manifest then has format 2, which says only that.
