# Small jobs ran every node out of memory, again after each restart

**Found by** a trial of limits and access. 32 jobs of six groups took hundreds of MiB each, having reserved 1.

**Cause.** A job reserved memory by its result's cells, and each of up to 400 tallies had 2¹⁷ slots. The home handed the charged jobs to each node in turn.

**Fix.** The tallies' slots were already shared out when this was taken up, and the case's cost is now refused as too low. But the reservation was still an estimate, which
[missed other memory](lookup-memory.md). Now the planner compiles every scan within 192 MiB, refuses it free otherwise, and the job reserves what the program took. Nodes compile
within 384 MiB, which leaves room for earlier releases' charges. A large worker's memory is no longer pooled, since small jobs would keep it alive unreserved.
By reading, a large cluster could also send one job dozens of 64 MiB results at once, so those are now fetched a few at a time (`TestFewLargeResultsAreFetchedAtOnce`).

**Test.** `TestAScanTakesTheMemoryThatItsPlanReserves` and `TestAProgramStaysWithinItsMemory`. At ρ = 0.5, 45 jobs, quotes and dry runs at once of each of seven hungry queries took a 4 GiB node to 448 MiB.
33 jobs that had killed three nodes of 0.2.0 twice over were all answered after the upgrade, in 138 MiB.

**Cost.** A job whose plan is not kept is compiled once more. On a busy machine, twelve of the benchmark's queries took up to 0.1 ms longer to plan than under 0.2.0.
Results of over 8 MiB come from two nodes at a time, which was not timed.
