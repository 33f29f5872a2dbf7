# A function of several of a patient's figures was refused

**Found by** a tester of cohorts.

**How it showed.** `LN(n + 0.1 * age) > 1` had "too many values", though 0.4.0 answered it.

**Cause.** The argument of every function was moved to a nearby thousandth, which turned its few values into a whole range.

**Fix.** Only the argument of a function with steps, such as `TRUNC`, is moved.

**Test.** `TestAThresholdIsExactOrRefused`.
