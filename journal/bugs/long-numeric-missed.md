# Long numerics still crossed a boundary in some forms

**Found by** a trial of the planner's fixes, beyond [the first fix](long-numeric-becomes-float.md). The forms from the fifth on were found while fixing it.

**How it showed.** With T for 0.33333333333333333333, each of these was charged, and differed from PostgreSQL.

| Form | Cause |
|---|---|
| `GROUP BY age * T HAVING age * T < 1` | The key's stand-in held only the rounded value. |
| `HAVING` over 40,000 groups | The check accepted when its steps ran out. |
| `POWER(age * T, 2) < 1`, `POWER(2.0, age) % 100` | A power was not worked out again. |
| `GREATEST(1 + 1e-20 * (1 - ABS(age - 3)), 1) > 1` | Only the ends of a run of codes were checked. |
| `FLOOR(LN(cost) / LN(10.0))`, with a cost of 1,000 in the band below | Nor was a logarithm or a root. |
| `GROUP BY LEAST(age * T, 1)`, `ORDER BY 3 + age * 1e-20` | Two values became one. |
| `age / 5000000000000000000` | A `bigint` from 2⁶² up was read as a `numeric`, and not divided as an integer. |
| `HAVING COUNT(*) * T < 1` | Nothing beside a noisy value was checked. |

**Fix.** The check looked for a difference, and passed whatever it could not work out. Now it must prove that there is none. `Node.Bound` runs again with every digit, over the whole run of
codes, and gives a root or a logarithm a narrow range. The query is refused unless those bounds hold only the planner's value, or if the allowance runs out. That replaced the second evaluator. Keys must
also be equal and ordered as their bounds are, and a long constant may only scale a noisy value. `expr/terms.go` shows from the declared ranges that most expressions cannot round, and those are not checked at all.

No plan comes from the check, so rows, sensitivities and stored answers are as they were. A job that waited through the upgrade from 0.2.0 is charged before it is planned again. It cannot be refused
free, so it is answered with a note, as for [the other forms](../revised-plans.md) that cannot be mended.

**Test.** `TestAQueryThatRoundingWouldChangeIsRefused`, `TestLongNumbersRunWhereRoundingChangesNothing` and `TestAJobThatWaitedThroughAnUpgradeIsToldOfRounding`. Of 2,500 random queries full of long constants,
roots and logarithms, 12 had differed from PostgreSQL. None of 7,500 does now.

**Cost.** 8% of those are refused, against 4% before. Some refused queries were right: `LN(cost) > LN(100.0)` and `FLOOR(LN(cost) / LN(2))` have a declared value on the boundary, and need
`cost::float`. The allowance is three times as large, so the check can take about 300 ms.

**Wrong guesses.** The first allowance refused the mean of a formula for kidney function, with three powers. Proving the ties of `LEAST` and `ABS` refused `AVG(ABS(LN(fever) - LN(37.0)))`, though either side will do there.
Bounds that followed only the base of a power let `GROUP BY POWER(2.5, 0.5 + age * 1e-20)` merge its groups.
`COUNT(*) * 1e-40` was suspected of reading 0, and does not.

**Not checked.** Arithmetic on noisy values still goes on in floats where it outgrows 18 digits, so a result that is exactly on a tie can round the other way.
