# Late marks still froze shards if they were links

**Found by** the retester of disks and stored answers. [That bug](late-mark-disk-freezes-shards.md) stayed if the marks in the configuration folder were symbolic links to the second disk.

**Cause.** The first fix took a path in that folder for a file that cannot be late. So did the first form of the rule that replaced it.

**Fix.** [A node that has joined begins no second mark file](../late-marks.md), which also gives the tests, the cost and the tries that failed.
The trial's script, with real mounts, showed the bug before and passes now.
