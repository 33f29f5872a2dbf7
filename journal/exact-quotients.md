# Exact quotients within a patient

## The problem

A cohort's program has only integers, so a quotient was cut to nine places, and `FLOOR(3 * (20 / 30))` was 1. [Three patches of a tolerance](bugs/nine-places-put-a-patient-in-the-wrong-band.md) each broke another case. A quotient by a mean shows why: its bound on the error is huge, so any tolerance either swallows small values or misses ties.

## Options

| Option | Outcome |
|---|---|
| A tolerance from public bounds | Tried three times |
| An error that the program computes for each row | Not built. It doubles the work, and still counts near ties as ties. |
| Integers of 128 bits | Not built. It needs a new format between nodes. |
| A numerator and a denominator beside each cut value | Chosen |

## The rule

1. A value has an exact fraction while its integers fit (`lower/exact.go`). That lasts through arithmetic, `CASE`, joins, unions, `LAG`, `MIN` and `MAX`. Comparisons multiply across, and rounding divides once. Where the cut integer provably gives the same result, as in `mean > 100`, the program stays as it was.
2. Any other value has a bound on its error, which is its tolerance (`lower/slop.go`). If that passes a millionth, times its constant factors, the query is refused. Only a function's result runs with a capped tolerance, since a formula such as eGFR must run, and is irrational where it has lost digits.

## Evidence

`TestRandomThresholdsAgreeWithPostgreSQL` puts most patients on halves, thirds and whole numbers. PostgreSQL divides to 80 places there, since its own `3 * (1 / 3.0)` misses 1. The earlier code got 2 of 300 queries wrong. This got none of 4,300 wrong, and refused 699 more. About 290 of those ran under release 0.4.0. Most of them divide by a sum of quotients. Sampler 3 makes the same programs as before for 1,500 of the queries.

## Cost

By the planner's estimate over three years, a plain test of a mean costs the same, and an exact one 0.6 to 2.5 times what it did in 0.4.0. Answers of 0.4.0 that compute with a quotient are not reused, even where they were right. Some queries that 0.4.0 refused, such as a ratio of two mean costs, now run.

## Limits

Sampler 5 replaces rule 2, and the first two of these, with [precise numbers](precise-tests.md).

- A value of rule 2 that truly lies within its tolerance counts as a tie. A sum of quotients has no bounded denominator, and a logarithm has none at all.
- The tolerance of a sum covers about 250 rows. Beyond that, only thresholds with up to six places are safe.
- Keys and sorts go by the cut integer. Equal fractions have equal ones.
- `GROUP BY`, `DISTINCT` and `LIMIT 1` in a correlated subquery drop the fraction.

## The limits in full

Within a patient, a test or a rounding goes by the true value. So `FLOOR(3 * share)` is 2 for a share of 2/3, and
`MAX(LN(dose)) < 0.693147181` holds for a dose of 2.

| The value | Counts as on a threshold |
|---|---|
| A quotient or a mean, and arithmetic on those or on floats | Only if it is |
| A `SUM` or `AVG` of quotients | If it agrees in the 16 digits that PostgreSQL keeps of a quotient |
| Arithmetic on a function such as `LN` or `POWER`, or a `MIN` or `MAX` of such values | If it agrees in about 12 digits. The function itself is computed in floats. |

Those digits take work, so such a test can make a query take several times as long. One that would need too many is refused, as when a sum of
quotients by another such sum is tested. Round its parts first, as in `ROUND(AVG(paid / billed), 6)`.

As a key, in a sort or in a total across patients, a quotient or a function's result keeps nine decimal places, or at least five
if it can be huge. So such a key can't be tested or rounded after `GROUP BY`. A percentile of a value that can be huge keeps fewer places, and its interval covers the rest. A sum or mean
is refused if it is always under 0.00001. A function's result that can be under 0.0000001 can't be a divisor, a key or the
argument of another function, or be multiplied by over a million.

A term under a trillionth breaks the tie in a plain test such as `dose + EXP(-weeks) > 1`, as in PostgreSQL. Any other test,
order or rounding that such a term could decide is refused, such as `SUM(EXP(-weeks)) > 1` where `weeks` can be both 0 and
30. Write `>= 1` there, or put the term in `ROUND`.

Rows that tie under `ORDER BY` have one order throughout a query, in all functions of a window and in each use of a
`WITH` query.
