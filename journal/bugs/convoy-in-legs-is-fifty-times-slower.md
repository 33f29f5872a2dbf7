# A convoy of scans in legs was fifty times slower

**Found by** a tester of the fixes to time. It was caused by [one of them](disk-wait-shows-a-scans-progress.md), and no release had it.

**How it showed.** Twelve cohort jobs on a node with a cache of 4 MiB took 58 s, where they had taken 1.1.

**Cause.** A scan kept the memory of its last leg until its whole convoy had ended. Later ones could borrow none, and had a leg for each segment, each with the convoy's delay.

**Fix.** A later scan's delay returns that memory. Legs share it equally, and there is more of it. A node that has lately lacked room forms no convoys. The twelve jobs then took 5.6 s, in one run.

**Cost.** On such a node, scans that do fit also have a delay each.

**Tests.** `TestAScanOfAConvoyHearsOfTheDelaysOfLaterOnes`, `TestManyLegsShareTheMemoryThatIsLent` and `TestLegsThatSpanBucketsCountEachPatientOnce`.
