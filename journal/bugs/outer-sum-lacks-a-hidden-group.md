# An outer sum lacked a hidden group of empty values

**Narrowed.**

**Found by** a tester of the clients.

**How it showed.** Of 100,000 rows, 900 had no value in a Boolean that is not `nullable`. Only 22 of 60 intervals of `SUM(n)` over its groups held the total.

**Cause.** [A group of empty values](../groups-of-empty-values.md) that does not stand clear of the noise was dropped before the outer query. That is right for a list or a mean, but a sum gains nothing by it, since an empty group adds only noise.

**Fix.** Such a row now reaches the outer query, marked as hidden. It passes filters and computed columns, and adds to a plain `SUM` of a count or a sum, in a group that has other rows. No other operator sees it.
So it is with the groups that only a repeated key reaches. The same script then gave 60 of 60. This reads only totals that were paid for and have their noise, and no older sampler has such groups.

**Cost.** The sum has the noise of the hidden groups, and their intervals: three groups' for two in that script.

**Left.** A window, a join, a union and a sum of computed values still lack the row. A computed value of an empty group need not be 0, so there it could do more harm than good. Beside such a sum a plain one lacks the row too, so that their quotient stays a mean.

**Tests.** `TestAnOuterSumHasTheEmptyValuesThatNoiseHides` held in 32 to 39 of 60 without the fix. `TestKnownOtherOuterSumsLackTheEmptyValuesThatNoiseHides` shows what is left.
