# A shard that loses most of its disks stays frozen

**Found by** the design for [lost disks](lost-disks.md), which chose it.

**How it shows.** Two nodes of three come back with empty disks. All three run, the status calls the shard frozen, and no job on its days runs again.

**Cause.** The surviving replica may lack the last charges, so promoting it could bring spent budget back.

**Open.** This release has no way to restart such a shard.

**Test.** `test/known/cases/lost-disks-freeze-shard.py`, which is expected to fail.
