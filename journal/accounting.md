# Accounting: one integer, and floats that can only err the safe way

## The problem

Pricing is on every job's path, so it has about a microsecond. Yet it must be exact where people can
see (0.1 and 0.9 fill 1.0; a job asked at ρ is charged ρ however many measures share it), never too low,
and repeatable by a verifier that shares no code.

## Decisions

**The charge comes first, and the noise is fitted under it.** The other way round, choosing scales and then
pricing them, gives a job asked at 0.1 a charge of 0.100000000001 whenever a square root rounds down. So
the decimal text is parsed straight to units of 1e-12, and scales are computed in float64 and widened by
4e-13. That is about a thousand times the rounding error, and changes no interval that anybody reads.

**A scale is a float64, read as the exact fraction that it is.** A numerator and denominator in the receipt
were the first plan. But a double is a rational already, JSON carries it without loss, and Python's
`Fraction` reads it exactly. The sampler is exact for that very number. `Price` adds up in `big.Rat` and
runs only in audits. A property test checks that it never exceeds the charge, and is within one part in
1e11 of it, for up to 64 measures and sensitivities up to 2^64.

| `Calibrate`, two measures, one busy AMD EPYC core, two runs | ns |
|---|---|
| `rho` | 321, 311 |
| `epsilon` | 316, 251 |
| `error` | 1,357, 1,211 |

**An ε is charged on its total.** Charging each measure's part on the curve separately would be sound and
cheaper. But the price would then depend on the number of aggregates, which analysts could not foresee.

**`error` compares both mechanisms.** I had assumed that Gaussian noise is always the cheaper under Rényi
accounting. For wide noise it is, by 2.3 times (1.92/h² against 4.49/h²). But the pure-ε curve flattens for
large ε, so under (10, 1e-7) Laplace is cheaper for a count's half-widths of 0, 1 and 2.

**The pure-ε curve is rewritten before it is computed.** As usually printed it overflows for large αε, and
for ε = 1e-6 it takes the logarithm of 1 + 1e-11, which keeps five digits. As
`log1p(2·sinh²(d/2) + tanh(ε/2)·sinh d)`, with d = (α − 1)ε, every term is positive. The cap's formula does
cancel, so its margin is taken on the sizes of the terms, not of the result.

**The k-day bound covers Laplace jobs too.** k²ρ is the zCDP bound, but under an (ε, δ) cap a Laplace job is
charged less than its ε²/2, so spend is not a zCDP bound and cannot be converted at the best order for k²ρ.
The curve equals the mean of ε·tanh(sε) over s from ½ to α − ½, and tanh kx ≤ k·tanh x, so k² does hold at the
dataset's own order. The report converts there. That is loose for large k, but needs no record of which
kind of job spent what.

## Not built

- Admitting a job if any of several orders fits. With this conversion it can exceed δ.
- Dividing δ among 12 orders. It is sound, but needs 12 integers a block and gives less budget.
- Gaussian-DP accounting. It would give 10% to 15% more, but the discrete Gaussian doesn't satisfy it at
  μ = 1/σ.
