# Rare confounders and uneven counts left two intervals too narrow

**Found by** a tester of the statistics, in sampler 6 before its release. Release 0.6.0 has both.

## An effect with several rare confounders

**How it showed.** Five diseases with 80 of 20,000 patients each decide both treatment and outcome. At the usual cost, 18% of the intervals left out the true ratio of 1, all from above. With more and rarer diseases it was far worse.

**Cause.** Each term's error was added as independent. But two errors have the same sign for every rare term. No step trusts a curvature below the noise's edge, so the coefficients ended near 3.0 for 3.5. And a weight is an exponential, so noise in a coefficient raises its mean.

**Fix.** `shortfall` adds one more error, which all terms share. Its direction has each coefficient's sign, and half of its noise's variance. The score that the last step left in that direction, over the summed curvature, lengthens it.
The released slope along it gives the error in the rate, as for any other direction. No total is new.

| Diseases, each one's patients, and `rho` | Held before | With the variance alone | With both |
|---|---|---|---|
| 5, 80, 0.02 | 82% | 93% | 99% |
| 10, 40, 0.02 | 43% | 73% | 95% |
| 10, 40, 0.1 | 78% | 92% | 100% |
| 20, 20, 0.02 | 80% | 85% | 92% |
| 20, 20, 0.1 | 10% | 95% | 99% |

Each cell has 60 or 80 cohorts. The middle column took 0.7 of the variance. Counting the whole step that is left held in 92% to 100% too, and made the first row's intervals 1.9 wide in the logarithm, against 1.4. They were 0.9 before.

Sixteen other worlds had 3 to 25 diseases of mixed strengths and signs, beside age. Their intervals held in at least 95% of 40 cohorts at the usual cost and at five times that. The old code's worst there was 88%.

**Cost.** With one common confounder and nine unused levels, widths are the same. In the hard family the median width at the usual cost went from 2.4 to 2.55 times R's, and no other figure moved.

**What it can't do.** If noise hides even the signs, as for dozens of diseases with ten patients each, no released total shows the direction. The estimate itself is as biased as before.

## A small group with very uneven counts

**How it showed.** 3% of patients had 0 or 30 visits. At 1,000 times the usual cost, their rate ratio's interval was 0.6 times as wide as R's.

**Cause.** The variance's pass cuts large squares, and the total of the uncut ones was to show what it lost. But that total's noise is as large as the greatest possible square. It was 4,000 there, and hid a loss of about 8,000.

**Fix.** The closing pass releases the squares in six bands, each a quarter of the one before, and each with noise of its own size. A patient is in one band, so [the bound and the cost stay](../measured-intervals.md#why-it-is-still-private).
The cut now rises to the top of any band that stands clear of its noise and would lose much. A line has the bands too. The interval is 1.03 times R's.

**Not chosen.** By calculation, magnifying the squares a tenth as much would have mended this case. But it still cuts 20 patients at half of the range, and adds noise for everybody.

**Cost.** Five more columns in one pass. A model that has no room for them goes without. The total of the squares has 3% more noise.

**Tests.** `TestIntervalsHoldWhereThoseOfRelease060DidNot`, `TestASmallGroupWithVeryUnevenCountsHasItsOwnError`, `TestNoOutcomeIsInTwoBandsOfSquares`, and both scripts in `test/known/mended`.
