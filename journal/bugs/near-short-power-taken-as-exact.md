# A power that is very near a short decimal was taken for it

Found by a trial of the fixes to queries: 2 of 9,306 random queries differed from PostgreSQL. `FLOOR(POWER(10.0, 11.97))` was 933254300797 here, and one less there.

**Cause.** There were two. A result within 10⁻¹⁴ of a decimal of 12 digits is shortened to it, so that `SQRT(2.25)` is 1.5. [The check of rounding](long-numeric-missed.md) trusted that, and up to 2% of
irrational results pass by chance. And the check lets a number that is not exact differ in its last digits, which in a large number took in a whole step of `FLOOR`.

**Fix.** A result counts as exact only if it can be raised back to its argument, in whole numbers. A `FLOOR`, `CEIL`, `ROUND`, `TRUNC` or cast that the bounds leave undecided is refused, unless the result is the same either way.
Only the check changed, so plans, fingerprints and stored answers are as they were.

**Test.** `TestAQueryThatRoundingWouldChangeIsRefused`, and `TestLongNumbersRunWhereRoundingChangesNothing` for the exact roots and powers. Of 2,500 random keys that round a root, a logarithm or a power,
often times 10⁶ or 10⁹, 27 had differed from PostgreSQL. None does now.

**Cost.** 93 more of those keys are refused although they were right. They round at the tenth digit or later.
