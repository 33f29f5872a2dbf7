# A file from an earlier cluster kept a new one from forming

**Found by** a trial of disks and upgrades. [A fix](reinstall-founds-second-ledger.md) caused it.

**How it showed.** The folders of a new `ration init` were copied over those of a trial, whose data and marks were deleted. Every node replied 503 for good, and logged no reason.

**Cause.** The file in which a node notes the founding named no cluster.

**Fix.** Its name has the cluster's ID. A node that starts without a catalog logs the file that keeps it from founding one.

**Test.** `TestANodeThatKeepsOnlyItsConfigurationFoundsNothing`.
