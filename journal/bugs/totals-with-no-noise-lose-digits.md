# Arithmetic on totals with no noise lost digits

**Found by** a developer, who looked for an example of a gap that had only been read.

**How it showed.** With a sum *s* of about 10¹⁰ and no noise, `s * s - (s - 1) * (s + 1)` was 0, with the interval [0, 0]. PostgreSQL says 1. `HAVING` and an outer `SUM` erred alike.

**Cause.** A fraction that outgrows 64 bits goes on in floats. Noise of even one unit makes the interval far wider than that error, but a job can pay for none.

**Fix.** Under sampler 6, an expression whose totals all have intervals of no width is evaluated with every digit, by the code that already checks expressions of rows. An outer `SUM` of such values adds them exactly.
Refusing was the other option, but a total has no known size, so that would take every product of two totals.

**Left.** The reuse of 0.6.0's answers [was ended later](answer-that-lost-digits-is-reused.md).
Floats, means and the results of functions such as `SQRT` keep a float's digits.

**Test.** `TestArithmeticOnTotalsWithNoNoiseKeepsEveryDigit` in `internal/query`.
