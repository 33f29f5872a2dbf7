# A copy of the catalog that had just been set aside was salvaged against itself

**Found by** a run of the whole CI on another machine, in `TestLateDisksYieldToARestartedCatalogWhichRepeatsTheirRevocation`.

**How it showed.** Disks that had seemed lost came back after `cluster restart-catalog`. Their revocation was neither repeated nor reported, so a revoked analyst kept a token.

**Cause.** A node that finds a fork while it starts sets its copy aside and stops, but it first starts all its parts. If stopping was slow, the late disks elected a leader of their old group meanwhile.
That group confirmed the forked copy, which was still in memory. The salvage compared the file with that copy, found nothing lost, and marked the file as done.

110 runs on starved cores all passed. Reading the start gave the guess, and a pause of three seconds before the stop then gave the same failure.

**Fix.** A node whose copy is forked salvages nothing. The next start does, against the cluster's history. With the same pause the test passes.

**Test.** `TestACopyThatWasJustSetAsideIsNotSalvagedAgainstItself` in `internal/catalog`.
