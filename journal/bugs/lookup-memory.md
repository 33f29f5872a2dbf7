# One job's bitmaps ran every node out of memory

**Found by** a trial of answers. One job at ρ = 10⁻¹², or a free quote, passed 4 GiB.

**Cause.** A key with uneven bands takes a bitmap of its column for each bit of its group, and was built again for each tally. Nothing counted those.

**Fix.** A key is built once for a program. Past 24 MiB of bitmaps, lists get gates. Both count in [what a job reserves](scan-memory-crash-loop.md).

**Test.** `TestAScanTakesTheMemoryThatItsPlanReserves`. Its sums with filters allocated 813 MiB before, having reserved 19. The case's own products no longer showed it, as they had become one tally each.

**Cost.** None.
