# An outer sum lacked a hidden group of empty values

**Narrowed.**

**Found by** a tester of the clients.

**How it showed.** Of 100,000 rows, 900 had no value in a Boolean that is not `nullable`. Only 22 of 60 intervals of `SUM(n)` over its groups held the total.

**Cause.** [A group of empty values](../groups-of-empty-values.md) that does not stand clear of the noise was dropped before the outer query. That is right for a list or a mean, but a sum gains nothing by it, since an empty group adds only noise.

**Fix.** Such a row now reaches the outer query, marked as hidden. It passes filters, computed columns and sorts, and adds to a plain `SUM` of a count or a sum. A group of only such rows is hidden in its turn. No other operator sees it.
So it is with the groups that only a repeated key reaches. The same script then gave 60 of 60. This reads only totals that were paid for and have their noise, and no older sampler has such groups.

The fix first dropped the row at an inner `ORDER BY`, and in a sum that was taken by key and then overall. A tester of the fix found that about 35% of those intervals held. Now 60 of 60 do in each.

**Cost.** The sum has the noise of the hidden groups, and their intervals. With k keys of two values that is 3^k groups for 2^k, also if no value is empty. The same tester measured it against release 0.6.0:

| Keys | 1 | 2 | 3 | 4 | 5 |
|---|---|---|---|---|---|
| Times the interval's width | 1.5 | 2.25 | 3.4 | 5.1 | 7.6 |
| About so many times the error | 1.2 | 1.6 | 1.7 | 2.6 | 2.8 |

For 20,000 rows and five keys at ρ = 0.001, the interval is 21,384 wide, against 2,816. `IS NOT NULL` on each key gives 2,816 again. I guessed that `nullable` would too, but it lists the same groups, and gives 21,384 in both releases.
Adding only the groups with one empty key would cost 3.5 times, but would lose the rows that have several, so it was not built.

**Left.** A window, a join, a union, a `LIMIT` and a sum of computed values still lack the row. A computed value of an empty group need not be 0, so there it could do more harm than good. Beside such a sum a plain one lacks the row too, so that their quotient stays a mean.

**Tests.** `TestAnOuterSumHasTheEmptyValuesThatNoiseHides` held in 32 to 39 of 60 without the fix, and its two later cases failed without theirs. `TestOnlyASumSeesAHiddenGroup` checks that no such row is shown. `TestKnownOtherOuterSumsLackTheEmptyValuesThatNoiseHides` shows what is left.
