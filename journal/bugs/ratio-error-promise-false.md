# A ratio was promised an error that it could not meet

**Found by** a trial of answers and clients. Visits per readmission were quoted ± 0.05, and came with ± 0.5.

**Cause.** The promise rests on the dividend's rows being among the divisor's, and nothing checked that.

**Fix.** The planner must see it from the two filters (`isAmong`), or refuses the job, free.

**Test.** `TestAnErrorThatCannotBePromisedIsRefused` and `TestARateMayHaveAnyDivisorThatCountsItsRows`.

**Cost.** A rate whose conditions imply each other only by arithmetic between columns is refused too.
