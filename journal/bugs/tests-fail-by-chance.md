# Tests that failed by chance

**Found by:** CI, which refused two submissions, and a run of the suite under pauses. One more showed while the machine's load was over 100.

**How it showed:** A test of the block store failed in a scan, for want of a node that was running. The others are listed with their fixes.

**Cause:** Each assumed something that a busy machine does not give: that a released port stays free, that a peer answers within a second, that a
pause is rare, or that a step takes under 20 or 27 seconds.

**Fix:** The tests' in-process network says that it loses nothing until a test silences a node, and silence then makes no peer seem down. Replicas in
those tests have no probation after a pause. PostgreSQL listens on a Unix socket, the closed port of a client's test is bound and not listening, and
Python's cluster claims a block of ports as Go's do. The slow leader's probation is judged from when it began, and its pauses stop with the test.
Chromium gets the tests' common patience, and a package an hour. The storm logs its seed.

**Test:** The suite itself, run several times side by side and on two cores.

**Cost:** Two settings in the product that only tests use: `transport.Config.Lossless` and `replica.Config.NoProbation`. A storm's seed repeats its
choices only while the faults' timing lets them draw in the same order.
