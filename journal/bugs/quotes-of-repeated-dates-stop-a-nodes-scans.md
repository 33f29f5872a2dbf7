# Three short quotes kept a node's cores for 15 seconds

**Found by** a tester of one user's load on others.

**How it shows.** Nested `GREATEST` of one date, written 14 times at each of four levels, stopped other analysts' jobs.

**Cause.** The test for two different dates searched the whole expression again for each date in it, and never paused.

**Fix.** It remembers the first date, and passes once over the expression.

**Test.** `TestARepeatedDateIsPlannedAsQuicklyAsARepeatedNumber`
