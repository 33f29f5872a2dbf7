# A score inside a function was trusted again

**Found by** a tester of the statistics.

**How it showed.** With `log_odds => LEAST(GREATEST(score, -5), 5)`, a drug that does nothing read 1.37, within 1.27 and 1.47. The bare score gave 1.02.

**Cause.** Only a sum at the top is split into terms, so this was one term, and its coefficients were not fitted again.

**Fix.** A score is refused, at no cost, if its only term has a weighted sum of several terms inside. The refusal says to move the function to the terms.
Taking the function off was the other option. But `COALESCE`, `LEAST` and `GREATEST` all give a patient with an empty value a score, and the bare terms would leave that patient out unasked.

**Left.** One of several terms may have such a sum inside, as a capped mean blood pressure does. It is taken for a covariate.

**Test.** `TestAScoreWhoseSumIsInsideAFunctionIsRefused`.
