# Disks that are late at the first start after 0.2.0 are not missed

**Found by** reading: it is what [an earlier fix](bug-remove-takes-unnoted-disks.md) left open.

**How it shows.** Six nodes of a 0.2.0 cluster of twelve were upgraded without their disks and their marks. The cluster turned healthy, and all six were drained and removed with no `--lose`.
In two runs, 37 and 41 paid answers of 60 were gone. With the marks in place, every removal was refused and none was lost.

If `answers/` has a disk of its own and only that is late, the marks do not help: 8 of 14 retries got 503. After one start of this release with those disks, the removal was refused.

**Cause.** Release 0.2.0 named no disk in the catalog, and no folder of answers. So a node counts as on its first disk unless its mark file knows another, and that file follows only the replicas' disk.

**Not built.** A folder that this release makes could count as a later one. But a cluster from 0.1.0 had no such folder, and starts with the same entry in the catalog, so its
nodes would need `--lose answers` for good. The folder would also have to record which release made it, which is a new format.

**Test.** Still open: `test/known/cases/upgrade-hides-late-disks.py`, which has the second form.
