# A node exited if its disk had become read-only

**Found by** a trial of leads in the tools. Status said only that it was down.

**Cause.** The catalog gave up if it could not open its file or its mark for writing.

**Fix.** Claiming the disk shows that it and the marks can be written. If it can't for a fault of the disk, the node opens nothing, answers `/readyz` and its peers with the reason, and tries again every 2 seconds. Teaching four stores to open without writing would have gained nothing, as such a node is not ready anyway.

**Test.** `TestNodeOnAReadOnlyDiskSaysSoAndRecovers`, which needs the right to mount. Meanwhile the node serves its installed certificate, since renewals are in the catalog.
