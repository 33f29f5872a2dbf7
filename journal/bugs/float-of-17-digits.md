# A float of 17 digits was read as its neighbour

**Found by** a tester of SQL.

**How it showed.** `temp >= 37.300000000000004::float` counted the rows with 37.3.

**Cause.** The literal is kept as a fraction. Its numerator was rounded to a float, and then the quotient.

**Fix.** Under sampler 4 such a number is rounded once. At first only a literal was, and one that came from `CASE`, `VALUES` or a sum stayed wrong. The rule now goes by the bounds on a number's numerator and denominator, which every expression has. Mending the conversion itself would change the bytes of older samplers, so it has a twin.

**Cost.** An answer of 0.4.0 is not reused if it made a float of a decimal that can have 16 digits. That changed none of 12,000 random queries.

**A tester of this fix** found that 0.4.0's wrong answer to `x::float IN (37.300000000000004, 36)` was reused, since a list drops its constants' marks. Such a constant again ends reuse wherever it stands.

**Left open in 0.5.0,** and [since mended](extreme-values-of-sampler-4.md). The tester also found it after `ROUND`, from computed text, and in a cohort's `CASE` or `VALUES`, as in 0.4.0. A cohort keeps nine places of such a value. The other two were not traced, and no fix was tried for any (`TestKnownSomeNumbersOf17DigitsBecomeTheNextFloat`). And a wrong answer of 0.4.0 is still reused if the number is only in an outer query's `WHERE`, which is bound with rules of its own (`TestKnownAnOlderAnswerWithAMisreadFloatInItsOuterQueryIsReused`).

**Tests.** `TestAFloatOf17DigitsIsRoundedOnce` and `TestAComputedNumberOf17DigitsIsRoundedOnce`.
