# A score inside a function was trusted again

**Found by** a tester of the statistics.

**How it showed.** With `log_odds => LEAST(GREATEST(score, -5), 5)`, a drug that does nothing read 1.37, within 1.27 and 1.47. The bare score gave 1.02.

**Cause.** Only a sum at the top was split into terms, and anything else was trusted as one term.

**Options.**

| Option | Outcome |
|---|---|
| Refuse a score whose only term has a weighted sum inside | Built first. It refused the ordinary bounded score, and still trusted `LEAST(sum, 5) + 0.01 * pulse` and a `CASE` with a score for each sex. |
| Fit the wrapped score beside its terms | Not built. Where the bound changes nobody's score, it repeats the terms, and the fit is NULL. |
| Open every `LEAST` | Not built. A cap on a count of diseases is part of the model, and without it the fit would be another. |
| Open the outermost bounds, and accept a term only in forms that hide no coefficient | Chosen |

**Fix.** `LEAST`, `GREATEST` and `COALESCE` around the whole score are dropped. All three give a score to a patient with an empty value, whom the bare terms would leave out. So that is refused if a term is declared nullable.
Within a term, a fractional weight may only set a quantity's unit: under a product, a quotient, a comparison or a function of that one quantity. Any other use is refused at no cost, and `covariates` then does the same job.

**What is left.** Whole weights and divisors inside one of several terms are taken to define a covariate, as in an index of points or an age in years. A stored score is still one term, as the manual says.

**Tests.** `TestAnEffectIsNotConfoundedByTheErrorsOfAGivenScore` has the bounded scores, and `TestAScoreIsRefusedIfSomeOfItsCoefficientsCannotBeFitted` the other forms.
