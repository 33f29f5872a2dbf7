# Small weights lost their digits in a sum, and the interval missed

Found by a trial of answers and loading. An age-standardised rate, with weights such as `0.21 / 74123457`, was 0.009% off, and 40 of 40 intervals missed it.

**Cause.** Values without a common denominator were rounded to 10⁻¹², whatever their size. The noise shrinks with the values, and that rounding did not.

**Fix.** The units get finer, down to 10⁻¹⁸, until the largest value has nine digits. If it cannot have seven, the query is refused. `TestSmallWeightsKeepTheirDigits` shows it, and the trial's script misses 1 of 40 on a cluster.

**Cost.** A sum of such values that are all under 0.001 is [a revised plan](../revised-plans.md), and pays once more after the upgrade.

**Weighed.** Refusing them all was shorter, and would have refused that rate for any large population.
