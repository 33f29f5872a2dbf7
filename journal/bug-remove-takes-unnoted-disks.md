# Nodes whose disks the catalog has yet to note can be removed with the last copies

**Found by** reading: it is what [an earlier fix](bug-remove-after-healthy-on-late-disks.md) leaves open.

**How it shows.** Twelve nodes of 18 are drained, and resumed while another is down. They take answers, and within seconds start again without their disks. The cluster turns healthy, and all twelve
are drained and removed with no `--lose`. In four runs, 15 to 35 paid answers of 60 were gone. If the disks go 15 seconds later, every removal is refused and no answer is lost.

**Cause.** A node that is new, or back in service, takes answers at once. Its disk is recorded only when the cluster settles, or at the catalog leader's next look, which comes every ten seconds.
If the disk is late by then, the empty folder is recorded as the node's first disk, and nothing is known to be missing. By reading, the gap lasts longer while the catalog has no leader, and every
node is in it at the first start after 0.2.0.

**Open.** No fix was tried. Mount a node's disk before you remove the node.

**Test.** `test/known/cases/remove-takes-unnoted-disks.py`, which is expected to fail. A new cluster did not show the bug, since a status that finds it settled records the disks. Nor did 11 nodes
with all jobs sent to one: they were removed with no `--lose`, but no answer was lost. A node gives 1,024 answers in a row the same keepers.
