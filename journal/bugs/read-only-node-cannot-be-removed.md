# A node that had started on a read-only disk could not be removed

**Found by** a trial of the operator's tools. The node was drained, and `cluster remove` waited out its hour for it "to compare its answers".

**Cause.** A node that stands by answers the status, and said nothing of its answers. So it was neither silent nor able to hand over.

**Fix.** It reports the disk's fault for its answers too, and so counts as silent, like a node whose disk is full.

**Test.** `TestANodeOnAReadOnlyDiskCanBeRemoved`.
