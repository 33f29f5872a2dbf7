# A power that is very near a short decimal is taken for it (open)

Found by the tester of the fixes to queries: 2 of 9,306 random queries differed from PostgreSQL. `FLOOR(POWER(10.0, 11.97))` is 933254300797 here, and one less there.

**Cause.** A result within 10⁻¹⁴ of a decimal of 12 digits is shortened to it, so that `SQRT(2.25)` is 1.5. [The check of rounding](bug-long-numeric-missed.md) trusts that, and up to 2% of irrational results pass by chance.

**Not fixed,** and no fix was tried. The check would have to raise the result back, in exact arithmetic.

**Test.** `test/known/cases/near-short-power-taken-as-exact.py`, which is expected to fail.
