# An answer that had lost digits was reused

**Found by** the developer who mended [that arithmetic](totals-with-no-noise-lose-digits.md), and left this.

**How it showed.** With no noise, 0.6.0 gave −1,232 for an expression of a sum whose value is 1. After the upgrade, a new job got −1,232 free. So did one that offered ρ = 1, since an answer with less noise always serves.
By reading, a job that 0.6.0 had queued would also have been computed the old way.

**Cause.** The mend did not mark the queries that it changed. Only an answer's noise decides whether it was affected, and a fingerprint doesn't know the noise.

| Option | Outcome |
|---|---|
| Mark a job that itself asks for no noise | The cheap job above would still get the wrong answer. |
| Give a search a least scale | Exact, but a change to the ledger's protocol. |
| Mark all arithmetic on totals | Every ratio of 0.6.0 would be paid for again, and get 503 during the upgrade. |
| Mark it only where the cap could have paid for a total with no noise | Chosen. The cap is public and never changes. |

**Fix.** `buysAny` prices the least noise that leaves a count an interval. If the dataset's whole cap covers that, a query that computes with totals is marked as changed in sampler 6. A retry keeps its bytes, and plain totals stay free.

**Cost.** Such queries pay once more, and get 503 until every node is upgraded. That takes a cap from about ρ = 12.5, and not the manual's ε = 10. An outer query takes an interval for a point sooner, so its arithmetic is marked under that cap too.

**Left.** A percentile's interval can be a point at any cost. It would take a column of narrow bounds and ten digits for arithmetic on that to pass 64 bits, and marking it would end the reuse of every interquartile range.

**Tests.** `test/known/mended/answer-that-lost-digits-is-reused.py` got −1,232 twice without the fix. `TestNoAnswerIsReusedThatMayHaveLostDigitsForWantOfNoise` has the caps.
