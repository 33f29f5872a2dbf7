# In a cohort, a tiny float became 0

**Found by** a tester of the clients, from a lead.

**How it showed.** With a join, `EXP(-weeks / 4.0) * dose > 0` counted 1 for 2,000, and a mean of that weight times 1e9 read 0 for 3.4.

**Cause.** A program computes in integers, and keeps nine places of a function's result.

**Fix.** In sampler 4, a result that is not 0 keeps its sign. One that can be left with under three digits is marked, and a division by it, or a product with over a million, is refused free.

**Limit.** A comparison with a constant under 1e-9, or of two such results, still goes by the nine places. So does a product that reaches a million in two steps.

**Test.** `TestDigitsThatAFunctionLostAreNotEnlarged`, and a query in `TestWhatSampler3GotWrongAgreesWithPostgreSQL`.
