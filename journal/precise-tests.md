# Tests of values that have no exact fraction

## The problem

A cohort's program has only integers of 60 bits. [Exact fractions](exact-quotients.md) cover a quotient or a mean. A function's result, a sum of quotients over rows, and a fraction that overflows kept nine places, and counted as on any threshold within a millionth. So `MAX(LN(x)) < 0.693147181` was false for 2. A test that divided by such a sum was refused, and so was any product of two functions, as in eGFR.

## Options

| Option | Outcome |
|---|---|
| Refuse every such test | Not built. It refuses a mean adherence of 0.8. |
| A common denominator | It fits only for divisors up to about 30. |
| Try every declared value while planning | Not built. It works for one column, but not for a sum over rows. |
| Keep each cut's remainder beside the cut value | Not built. It must mirror every trick of `slop.go`. |
| A new kind of expression with 128 bits | Not built. It needs a new format between nodes, and again has a last digit. |
| A second number of several integers, only where a test needs it | Chosen |

No fixed program is exact for every sum of quotients, whose denominator grows with the rows. Nor is PostgreSQL, which rounds each quotient to 16 digits or a few more. So the aim is its precision, and a refusal where that can't be reached.

## The rule

1. A lowering runs as before until a comparison or a rounding meets a cut value whose integer does not provably decide it. `needsPrecise` is then the check of the sampler, and the lowering starts again with 16 places (`lower/refine.go`). Every other query keeps its program, and its older answers.
2. Each cut value then also has a `precise`: a quotient of two decimals, each a sum of integers (`limbs.go`). A comparison multiplies across, so a divisor may itself be a sum. Only a `SUM`, `MIN` or `MAX` needs long division.
3. Each `precise` has a bound on the digits that it dropped. If that passes 2 × 10⁻¹⁶ of the threshold, or of 1, the lowering starts again with 24 places and then 32. The last try allows 2 × 10⁻¹², and then refuses.
4. A function's values are floats, with all their digits (`results.go`). Two that nothing was done to compare exactly. After arithmetic, they tie within 10⁻¹⁴ of their size, and at most 10⁻¹² more, so that `LOG(2) + LOG(5)` is 1.
5. `MIN` and `MAX` take one integer, which has about 17 digits of the value's bound. If that leaves under 13 places, the integer also says whether the value was on its grid, so a test against a constant stays exact.
6. A test that has such a margin is refused if the query writes a number of over 12 digits. `SUM(LN(x)) < 0.69314718055995` was false for a single 2. Marking the constant's own value did not work, since the binder has
   made it a float by then, which looks like `LN(2)`. A threshold that is itself computed can still tie wrongly, and no fixed number of digits would end that.

## Evidence

`TestRandomCloseThresholdsAgreeWithPostgreSQL` has functions, and constants within a billionth of common values. PostgreSQL computes to 80 places there. It found one more wrong answer of 0.5.0: a `numeric` root or logarithm of several columns passed for exact after its nine places were taken. Under samplers 3 and 4, 2,731 queries had the same programs, hashes and refusals as in 0.5.0.

**Wrong guesses.** `MIN` and `MAX` were thought to keep a fraction, but `ordered` lost it. They keep it now wherever a test needs it. And the first eGFR multiplied three tables. Two functions of one column now make one table, which halved its time. A second lowering also worked out `LN` of 100,000 values again, and passed the limit on steps, so large tables are now kept from one try to the next.

## Cost

By the planner's estimate for the tests' ward over 120 days:

| Test | 0.5.0 | Now |
|---|---|---|
| BMI from decimals | 0.35 s | The same program |
| `MAX` of BMI from floats | 0.35 s | 0.76 s |
| A mean adherence | 0.36 s | 0.70 s |
| CKD-EPI | Refused | 0.82 s |

On the health schema over three years, a mean adherence went from 0.7 s to 1.1 s, and one that is capped with `LEAST` from 0.9 s to 3.9 s. The delay that hides a scan's time grew by 1.2 to 4.7 times.

## Limits

- A program has no way to name a part of an expression, so each `LEAST`, `ABS` or `%` of such values repeats its test for every limb. A few of them within each other are refused as having too many terms, although 0.5.0 ran them with its tolerance.
- A `SUM` of quotients whose divisor is itself a sum has no precise number, so a test of it is refused.
- Keys and sorts still go by nine places. So a test of such a key after `GROUP BY` is refused.
- A subtraction leaves a margin of at most 10⁻¹³ for each side. So a tie of large floats can be missed, as in `1000 * x - 30000 = 0` for a sum of `SQRT(a) * SQRT(a)`. The generator met that with `%`, which now goes by its quotient.
- A value still needs its cut integer. So a quotient of two means of large amounts can be refused, as in 0.5.0.
- `slop.go` stays for the jobs that older samplers charged.
