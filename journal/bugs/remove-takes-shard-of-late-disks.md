# A removal took every replica of a shard, unasked

**Found by** a trial of disks and upgrades. A shard's three machines booted before their disks, so it was called frozen. All three were removed with exit 0 and no `--lose`, though their disks were sound.

**Cause.** A frozen shard holds up only the removal of its members. With no replica to name them, the list of members was empty, so it held up none.

**Fix.** A frozen group whose members nobody knows holds up every removal.

**Cost.** After a shard has lost all of its disks, each removal needs `--lose replicas`.

**Test.** `TestAShardThatNoNodeReportsMayBeOnAnyNode`.
