# Late marks still froze shards beside a read-only configuration

**Found by** the retester of disks and stored answers. [That bug](late-mark-disk-freezes-shards.md) stayed if the configuration folder could not be written.

**Cause.** The first fix listed a node's disks in that folder, and only warned if it could not.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script, with real mounts, showed the bug before and passes now.
