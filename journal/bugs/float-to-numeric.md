# Floats' errors got into numerics

**Found by** a trial of answers. `ROUND((23::float / 40)::numeric, 2)` was 0.57, and `FLOOR(POWER(25, 1.5))` 124.

**Cause.** The cast only changed the type, where PostgreSQL keeps 15 digits. Numeric powers, roots and logarithms were floats.

**Fix.** The cast keeps 15 digits, and so does `ROUND(float, places)`. A numeric power with a whole exponent is exact. Any other numeric power, root or logarithm that is within 10⁻¹⁴ of a 12-digit
decimal becomes that decimal. A float power is exact if its base and its result are whole. Other float powers can still differ from C's `pow` in the last bit.

**Test.** `TestCornersOfFunctions`.

**Cost.** See [revised plans](../revised-plans.md).
