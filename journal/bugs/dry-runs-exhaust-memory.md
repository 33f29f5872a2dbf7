# Sixteen dry runs ran a node out of memory

**Found by** a trial of leads in the tools.

**Cause.** A dry run reserved by its result's size, and built the same tables as a job.

**Fix.** It reserves [what the compiled program took](scan-memory-crash-loop.md), as a job does.

**Test.** `TestAScanTakesTheMemoryThatItsPlanReserves` checks that figure. The case's cost is now refused as too low, so it was also run at ρ = 0.5.

**Cost.** None.
