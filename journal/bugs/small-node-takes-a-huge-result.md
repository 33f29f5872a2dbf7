# A small node worked on a result that it had no memory for

**Found by** a reader of the journal, as a lead. Tests showed that such a node took the work. No death was staged.

**Cause.** Only the node that took a job compared its totals with its memory. A holder, and a node that was handed the charged job, did not.

**Fix.** All three use one limit. A holder declines, and the asking node scans the bucket itself if all do. A node that is handed such a job passes it on.

**Cost.** A large node among small ones may fetch all of the job's files. The job waits while no node is large enough.

**Tests.** `TestAHolderLeavesAResultThatItHasNoMemoryForToTheCaller` and `TestANodeLeavesAChargedProductThatItHasNoMemoryForToOthers`.
