# A new node's mark under the mount point later refuses the true disk (open)

Found by the last retester of disks. Nodes first started before their disks were mounted. At a later start that was as early, the mark file from then made each set its sound ledger aside.

**Cause.** [A new node makes its own mark file](new-nodes-hidden-mark-stops-restart.md). From there it is [the bug of a file that 0.2.0 left](old-mark-refuses-true-disk.md), with that bug's failed fix, way back and test.
