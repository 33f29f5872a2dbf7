# Drawing exact noise fast, in time that hides the draw

## The problem

Results run to thousands of cells at thousands of jobs a second: ten million draws a second is a
plausible load. The noise must be exactly the discrete Gaussian or Laplace, at scales from 7e-4 (ρ = 1e6)
to about 2e19 (a sum of squared cents at ρ = 1e-12), and the time of a draw must not tell its size. Every
job may have a new scale, so there is no time to build a table.

## What was tried

One core of a shared 32-core AMD EPYC, with other work running; scale 70. "Small" is a draw within half
a scale of zero, "large" one beyond two scales.

| Sampler | Gaussian | Laplace | Large minus small (Gaussian, Laplace) | Welch's t |
|---|---|---|---|---|
| Canonne, Kamath and Steinke's algorithms as printed, in `big.Rat` (a scratch test, 100,000 draws) | 17,200 ns | 8,100 ns | +6,600 ns, +6,500 ns | 20, 43 |
| Staircase rejection, every bit read from `crypto/rand` in 4 KiB pieces (cd989fb) | 145 ns | 109 ns | +0.3 ns, −3.6 ns | 0.1, −1.6 |
| The same, with AES-256-CTR keyed from `crypto/rand` for every 16 KiB (1698213, kept) | 37, 45 ns | 41, 40 ns | at most 0.6 ns in 6 runs of 10 million | −0.8 to 1.5 |

The printed algorithms are not just slow. They build a geometric draw from one Bernoulli trial for each
scale of distance, so a large draw takes 1.5 to 2 times as long as a small one. For a single count, an
analyst who could time the draw would learn about the noise, and so about the exact value. Moving them
to 64-bit arithmetic would have kept that, so it was not built.

## Why the staircase

Any rejection sampler has a useful property for free: the number of rejected trials is independent of the
value finally accepted. So it is enough that one trial takes constant time. The proposal is a geometric
step (a count of trailing zeros, which is exact and one instruction) times a whole width, plus a uniform
offset. Both distributions fit under it, so there is one sampler, and they differ only in two
coefficients.

The threshold, exp of a rational, is the only hard part. It is computed in float64 by a fixed polynomial
with no table, to within 2^−41. If the uniform draw is further than 2^−38 from it, the float comparison
is provably the exact one. Otherwise big integers bound the exponential, and more bits are drawn until the
order is certain. That path runs about once in 2^37 trials, so no ordinary test would ever reach it: one
test forces every trial through it, and another checks the float bound against it.

Acceptance is 53% for wide Gaussians and 72% for wide Laplace noise. It falls to 25% at scales far below
1, where a cell takes 95 to 117 ns. Such scales come from huge budgets, mostly in tests, so they were left.
By calculation the best width would raise the Gaussian's 53% only to 58%, and it needs a constant that
depends on the scale, which would have lengthened the proof.

## Wrong guesses

- I expected `crypto/rand` to be cheap enough to use directly, since Go reads it through the vDSO. A trial
  needs 16 bytes, and that was three quarters of the time. With AES it is a quarter or less. The assumption is of
  the same kind as before: the kernel's generator is itself a stream cipher.
- The Laplace variance, written with `expm1` alone, lost eight digits at tiny scales. The test against
  the summed distribution caught it.

## Intervals

1.96σ is wrong for the discrete Gaussian at small scales and off by one at others. Half-widths up to 15
come from a table made by bisection on the distribution, and larger ones from an Euler–Maclaurin formula.
`error` uses the inverse of the same function, so what is bought and what is reported cannot disagree. A
test compares both with direct summation at 1,300 scales, 800 of them right on a boundary.
