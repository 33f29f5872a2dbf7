# A slow disk held up jobs, though other nodes had its files

**Found by** a tester of the store, and listed as a known issue of 0.4.0.

**How it showed.** One node took a second to open each file. Its jobs on columns that were not in memory took many seconds.

**Cause.** A scan left its disk only after a single read had stalled for 4 seconds.

**Fix.** A section that is 250 ms late is fetched from another keeper, and checked against the segment's header. Until that read ends, scans ask another keeper first, and the status calls the node slow. Only bytes travel, so no scan is repeated. A keeper of 0.4.0 can't send a section.

**Cost.** Some traffic between nodes, and a few reads twice.

**What is left.** Applying a load reads whole files from the node's own disk, and a read of under 250 ms is never late. A tester showed that both still hold up jobs, so this stays a known issue.

**Test.** `TestASlowDiskHoldsUpNoScanWhileAnotherNodeHasItsFiles`.
