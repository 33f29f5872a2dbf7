# Free quotes pinned 600 MiB, since a count of work overflowed

**Found by** a trial of the planner's fixes, in [the check of long numerics](long-numeric-becomes-float.md). After 2,000 quotes with 60 nested `ABS` around `1e-20`, a node kept 606 MiB, and other users' jobs slowed.

**Cause.** `ABS` uses its argument twice, so each level doubled the work that was counted for a constant. At 60 levels the count was negative. The plan then had a negative size, which the cache always had room for.

**Fix.** The count stops at a value beyond every allowance, so such a query is refused.

**Cost.** A long constant inside about 20 nested `ABS` is refused although it could be worked out.

**Test.** `TestTheWorkOfADeepConstantDoesNotOverflow`.
