# `COUNT(*) * 1e-40` read 0, with the interval [0, 0]

**Found by** work on the console's fixes, as a lead.

**Cause.** Answers have plain decimals of a bounded length, so anything below 10⁻³⁰ was written as 0, an interval's ends too.

**Fix.** All digits are written down to 10⁻⁴⁴, which fits the same bound. A smaller result is NULL, as one that is too large is, and its interval is rounded outwards. Charges of sampler 1 keep their bytes.
An exponent was not taken, since the verifiers hash the canonical form.

**Test.** `TestATinyResultIsNotWrittenAsZero`.

**Cost.** An earlier release's answer is not reused if its query selects a constant beyond 10¹⁸ or below 10⁻¹⁸. One that got so small another way still is.
