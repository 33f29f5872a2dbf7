# A node that went back to its hidden folder threw that folder's votes away

**Found by** a trial of the operator's tools. A node with its data and its mark on one late disk [went back](late-witness-freezes-cluster.md) for the mount point's votes, set them aside, and the shard stayed frozen.

**Cause.** It returned to the folder by a handle, but opened the mark by its path. That was now the mounted disk's file, which had never met the folder.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script can no longer set its scene, since the node waits.
