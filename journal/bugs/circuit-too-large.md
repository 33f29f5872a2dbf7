# A query within every limit was charged and never answered

**Found by** a trial of answers, with 2,000 diagnosis codes, four keys and three sums.

**Cause.** The planner took a scan of few spans to be sure to compile. A key was built again for each tally, and the circuit passed its limit after the charge.

**Fix.** The case's query already compiled when this was taken up, since its products had become one tally each. The guess is now gone: [every scan is compiled](scan-memory-crash-loop.md) before its charge, with half of a node's limits.

**Test.** `TestAScanTakesTheMemoryThatItsPlanReserves` has such keys, and `TestAProgramStaysWithinItsMemory` the limit.

**Cost.** See there.
