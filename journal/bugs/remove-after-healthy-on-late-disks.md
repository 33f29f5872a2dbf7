# Nodes that had healed without their disks could be removed with the last copies

**Found by** a trial of disks and upgrades, beyond [an earlier fix](remove-takes-answers-of-late-disks.md).

**How it showed.** Five nodes of nine booted without their disks. The cluster turned healthy, and they were drained and removed with no `--lose`. Five paid answers of 45 were gone.

**Cause.** Settling recorded the new disks, and forgot that the old ones could hold every copy of an answer.

**Fix.** In that case the catalog remembers each old disk until it is back. While enough of them are out, removing one of their nodes needs `--lose answers`, and `blocks` as well if some days count as lost.

Calling the cluster unhealthy until a steward acknowledges would have alarmed after any two lost disks, whose answers nearly always have a third copy.

A second trial lost answers in the same way on nodes that were added while another was down, since only settling recorded a disk. Having the catalog's leader note a node's first disk at its
next look left a gap of ten seconds, which [a later fix](remove-takes-unnoted-disks.md) closed.

**Cost.** After disks were truly lost together, removing those nodes needs the flag for good.

**Test.** `TestANodeIsNeededWhileItsEarlierDiskMayHaveTheOnlyCopies`.
