# Disks that are late at the first start after 0.2.0 were not missed

**Found by** reading: it is what [an earlier fix](remove-takes-unnoted-disks.md) left open.

**How it showed.** Six nodes of a 0.2.0 cluster of twelve were upgraded without their disks and their marks. The cluster turned healthy, and all six were drained and removed with no `--lose`.
In two runs, 37 and 41 paid answers of 60 were gone. With the marks in place, every removal was refused and none was lost.

If `answers/` has a disk of its own and only that was late, the marks did not help: 8 of 14 retries got 503. After one start of this release with those disks, the removal was refused.

**Cause.** Release 0.2.0 named no disk in the catalog, and no folder of answers. So a node counted as on its first disk unless its mark file knew another, and that file follows only the replicas' disk.

**Fix.** Only a folder of answers that an earlier release made can be the first disk. Such a folder has an index and no ID, and the ID that it then gets has its top bit set. No file is new.

Release 0.1.0 had no such folder, and its clusters look the same in the catalog. But a node's own copy of the catalog shows that 0.1.0 was the last to run there, so the node makes
the folder before it opens that copy, and counts it as its first.

**A try that failed.** With that alone, two nodes that were added before the catalog had recorded the upgrade could never be removed without `--lose`: they too were given a first disk.
Now only nodes that an earlier release added get one.

**What it broke.** A cluster that was founded from the folders of an earlier `init` [awaited disks that never were](old-init-awaits-disks-that-never-were.md).

**Cost.** Nodes that 0.2.0 added and never ran count as having left a disk. If as many start together as an answer has copies, their removal needs `--lose answers`.

**Still open.** If 0.2.0 itself once ran on the bare mount point, the folder that it left there passes for the disk. The upgrade cannot tell: 0.2.0 gave folders no name and kept no list of them, so
a node whose disk of answers was really replaced under 0.2.0 has the very same files. `test/known/cases/upgrade-trusts-old-mount-points.py` shows it.

**Test.** `TestDisksThatAreLateInTheUpgradeAreAwaited`, and `TestNoDiskIsAwaitedAfterAPlainUpgrade` against false alarms. The first form was run again from the 0.2.0 binary, with three nodes of nine:
the removal is refused, goes through after the mounts, and all 27 retries get their bytes.
