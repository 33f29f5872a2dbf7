# A mean of logistic risks was refused

**Found by** a tester of the refusal of tiny terms.

**How it showed.** `AVG(1 / (1 + EXP(8 - 0.3 * age))) >= 0.8` was refused, though 0.4.0 answered it rightly.

**Cause.** The risk is round only at 1, but a mean forgot that, and so could tie with any number.

**Fix.** A mean of a value that is round at one number is round only there.

**Limit.** A curve so steep that its tail vanishes, and that is also just 0.5 for some row, is still refused against a threshold. Three rows next to 1 and two at 0.5 do tie with 0.8. The refusal says to use `ROUND`.

**Test.** `TestAThresholdIsExactOrRefused`.
