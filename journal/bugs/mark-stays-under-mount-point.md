# A node kept its mark under the mount point, and the true one went stale

**Found by** the retester of disks and stored answers. A node started three seconds before its mark's disk, and then took part in a charge.
When its machine booted with an older `data_dir` and the other witness was down, the true mark let that pass, and the cap was sold twice.

**Cause.** The mark file was opened once, on the mount point.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script now gets 503 for the second job.
