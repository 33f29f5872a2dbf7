# Means, variances and percentiles from noisy integers

## Percentiles: a tree, with noise drawn on the way down

A rank read off a flat noisy histogram adds up the noise of every bucket. In a tree each level costs budget, but
a rank needs only a few nodes of each. The depth is one constant, `maxFanout`, so the flat histogram is the same
code. `MEDIAN(cost)` of 380,000 visits (274.46), in 3,890 buckets, 2,000 releases at ρ = 10⁻⁶:

| Levels | Error (rms) | Interval's width | Covered | Release |
|---|---|---|---|---|
| 1 (flat) | 43.0 | 184 | 95.0% | 229 µs |
| 2 | 9.3 | 44 | 98.7% | 17 µs |
| 3 | 6.4 | 33 | 98.4% | 10 µs |
| 4 | 5.4 | 30 | 99.3% | 10 µs |
| 8 | 5.3 | 37 | 99.9% | 10 µs |

I had guessed three levels from the worst-case variance. Four were better, so the fanout is at most 12. Laplace
noise grows faster with the levels, and by calculation would do about 8% better with three. That showed as a test's
guessed bound of 3% on a percentile's error being passed (3.07%); I kept one shape for both and made the bound 4%.

A search reads only its own path, so nodes get their noise when first read. That is why the tree is also 20 times
faster than the flat histogram. The draws are made beforehand, for the worst case, so that their number says nothing
about the path.

Buckets widen with the value, as floats do. Even buckets of `cost` would be 20.48 wide, a quarter of the median
telehealth visit; these are within 0.4%. The price is a histogram per group in the scan, so many groups get
coarser buckets: `MEDIAN(cost)` by diagnosis and region takes 0.4 s on a local cluster, with buckets 12.5% wide.

## Means: centre, but only when the count is paid for anyway

Summing x − middle halves the sensitivity for a range that starts at 0, but needs a count to undo. On paper, a lone
`SUM` gains nothing from it under Gaussian noise (half the sensitivity, half the budget, and the count's noise
added back), and has twice the variance under Laplace noise. So a lone sum is direct, with an exact half-width for
`error` to buy. A sum beside a mean comes from the mean's two totals, and under Gaussian noise is as accurate as if it had
had their budget to itself.

## Intervals: what went wrong

- Dividing the ends of two intervals is loose, and the first-order formula fails when the count is mostly noise.
  Means use Fieller's interval, which falls back to the whole range by itself.
- Cutting that interval at the declared bounds was honest on average and absurd in one case: `ration bench` found
  a mean of 0 with the interval [0, 0], where the truth was 106.8. An estimate that noise has carried past a bound is now moved to the
  bound first, and keeps its width.
- Adding 1.96σ margins in squares under-covers when σ is below 1, because the noise comes in whole steps. By
  calculation, a mean of booleans at σ = 0.7 would miss over 8% of the time. Margins that are combined get half a step more.
- With the noise at zero, a float end and an exact value rounded to different sides of a tie in
  `ROUND(AVG(x), 2)`, leaving the value outside its own interval. The PostgreSQL comparison caught it.

Ratios take the range of the expression over their aggregates' intervals. For two equal errors that is √2 wider
than it need be. Shrinking the intervals by the first-order factor was considered and not built: it
under-covers when the divisor is small, which is when the interval matters.
