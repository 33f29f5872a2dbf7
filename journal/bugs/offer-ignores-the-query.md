# An offer could be refused, or cost more than it said

**Found by** a trial of the clients. The offered days could be ones that `WHERE` rules out, and the offered ρ could be below the query's least price. A weekly count under `error` was charged 74% more on the days where "this cost would run now".

**Cause.** An offer came from the job's days and ρ alone.

**Fix.** Each part of an offer is planned as the request that would take it. It is left out if that plan fails or costs more, and it names the days that the plan would pay for.

**Test.** `TestAnOfferSuitsItsQuery`.

**Cost.** Up to two more plans for a quote or refusal with an offer. If the nearest range does not suit, no further one is sought.

**Tried first.** Leaving out a range that `WHERE` narrows. The retester found that 169 of 683 blocked quotes then lost an offer that would have run.
