# A shard that loses most of its disks stays frozen

**Found by** reading the manual against the promises. It follows from the design for [lost disks](../lost-disks.md).

**How it shows.** Two nodes of three come back with empty disks. All three run, the status calls the shard frozen, and no job on its days runs again.

**Cause.** The surviving replica may lack the last charges, so promoting it could bring spent budget back.

**Open.** For the budget that the lost majority could have unlocked, [no fix is possible](../what-no-node-can-know.md#a-shard-that-has-lost-most-of-its-disks-must-stay-frozen). An operator can restart the shard for later days, and it then [keeps the jobs that survive](restart-deletes-surviving-jobs.md).

**Test.** `test/known/cases/lost-disks-freeze-shard.py`, which is expected to fail.

**Checked** by a second reader, who narrowed the claim. It was made for all loaded days, but budget that was surely locked, surviving answers and future days are frozen only for want of a restart.
