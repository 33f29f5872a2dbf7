# A removal takes answers from disks that are late a second time (open)

**Found by** the tester of the last fixes. New nodes began on their mount points, went over to their disks, and took answers. Ten started on the same mount points again, and most were removed with no `--lose`. Up to 5 of 120 paid answers were gone.

**Cause.** When the nodes first change disks together, the catalog [awaits the old ones](bug-remove-after-healthy-on-late-disks.md), which are the mount points. Their return ends that wait, and the real disks are forgotten.

**Not fixed,** and no fix was tried. It does not show if the mount points are emptied in between, as the manual says. Awaiting every disk that nodes leave together without handing over would close it.

**Test.** `test/known/cases/remove-takes-twice-late-disks.py`, which is expected to fail.
