# A sum was 25,000 times as wide as its `error`

**Found by** a trial of answers and clients. The mean of the same column stood in `ORDER BY` or `HAVING`.

**Cause.** Such a sum is derived from the mean's count and centred sum, and each of those got the error in its own units. Only selected means were refused.

**Fix.** It is refused, free. To meet the error the plan would have to depend on the cost, which a charge does not pin.

**Test.** `TestASumBesideAHiddenMeanIsPromisedNoError`.

**Cost.** Such a query must give `rho` or `epsilon`, or leave the mean out.
