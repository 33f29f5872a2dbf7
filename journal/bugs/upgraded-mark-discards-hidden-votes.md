# An upgraded node still threw its hidden folder's votes away

**Found by** the retester of disks and stored answers. [That bug](retreat-discards-hidden-votes.md) stayed for every node that had run 0.2.0.

**Cause.** The first fix took a mark file of that release for one that may have forgotten disks, so it went on refusing those that it did not name.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script can no longer set its scene, since the node waits.
