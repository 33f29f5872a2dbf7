# An old disk voted beside a mark file that had never met it

**Found by** the retester of disks and stored answers. A restored `data_dir` passed a mark file that was left under a mount point or made by a reinstall.
With the other witness down, a cap was sold twice after four minutes.

**Cause.** The first fix for [a late mark](late-mark-disk-erases-ledger.md) took such a file for an empty one. It was wrongly judged that the peers' marks would do. That fix is undone.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The script for a reinstall now gets 503 for the second job, and the other can no longer set its scene.
