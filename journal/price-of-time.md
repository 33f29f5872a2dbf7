# Making time cheap

## The problem

[A scan's jitter](scan-time.md) was at most 64 µs, so time had a least price. Under (10, 10⁻⁷) with 24 days a year, a three-year count of patients within ± 500 paid
7.7 × 10⁻⁶ for its noise and 3 × 10⁻³ for its time. One cap answered 18 of them, where the noise allows 7,300.

A longer jitter is the plain cure. It raises three questions: how long, drawn from what, and whether the delays really cover all that a probe can see. The last hardly mattered
while the machine's own noise, about 25 µs, was close to the jitter. At 12 ms it is the whole argument.

## Which distribution

A delay cannot be negative. So the fastest scans without a patient are impossible with them, and the Rényi divergence of any delay that ignores the rows is infinite. The tail
cannot be removed, only made small enough for δ. Below, *r* is the patient's shift in jitters, and means are at an equal price.

| Option | Mean, in jitters | Chance that one draw gives the patient away, at *r* = 0.001 |
|---|---|---|
| A Gaussian cut at 3.5 deviations, as in 0.3.0 | 3.5 | 2 × 10⁻⁴, so nearly certain within one cap |
| A Gaussian cut at 10 | 10 | 10⁻²³ |
| The least mean for its Fisher information, which is a squared Airy function | 2.75 | 6 × 10⁻¹¹, so four times δ after 7,000 jobs |
| Gamma of shape 4, the best of its family | 2.83 | 2 × 10⁻¹³ |
| **Gamma of shape 12** (kept) | 3.79, and 4 with the proof's slack | 10⁻³⁹, and 5 × 10⁻³⁵ by the proof |

Shape 12 is enough for the tails of a whole cap to fit in what rounding the cap already leaves of δ, 5 × 10⁻¹⁹. So no stored cap has to change. [The proof](../docs/privacy.md#why-a-delay-is-worth-its-price) needs
(α + 3)·*r* ≤ 1/20, which gives dear jobs a least jitter: about 0.1 ms for a week's count, and 6 ms for three years of patients.

I first meant to pay for the tail in ρ, since spending less than the cap leaves some δ unused. That is unsound for an adaptive analyst. They spend on noise while the answers point towards the
patient, and on tails once they do not, and so use δ twice.
