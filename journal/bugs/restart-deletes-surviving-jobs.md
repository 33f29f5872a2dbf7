# Restarting a shard deleted the jobs that a replica still had

**Found by** the second reader of [the proof that such a shard must freeze](../what-no-node-can-know.md), who saw that it covers only the budget.

**How it showed.** Two of a shard's three disks were lost, with no vault. The third had every job, and the answers were stored. After `ration cluster restart-shard`, a retry of a paid job was refused for want of budget.

**Cause.** The new epoch began from an empty state, and the survivor then deleted its own.

**Fix.** The node first copies the state of the running replica that has applied the most. It records the epoch only then, so a copy that fails changes nothing. The rest is as before: the state follows the catalog, and every loaded day is written off to its cap.

**Why that is safe.** A replica's state is a prefix of the committed log, as the vault's copy is under an allowance. So this is a restore with no ceilings.

- No cap is passed, since all loaded days are full, whatever the prefix lacks.
- A job that waits in the prefix may have been charged or cancelled later. It cannot pay now, since one of its days is its home's, and that is full.
- A charged job without a stored answer keeps its seed and its pin. It gives the same bytes, or is stranded if those rows have gone.
- An attempt that the prefix shows as committed was committed. Any other of the old epoch becomes spend on the shards that hold it, as before.

**Cost.** The command takes as long as a copy of the shard's state.

**Limits.** Nothing is served until the restart, which needs the catalog's majority. Budget that was surely locked is still given up.
Jobs after the prefix are forgotten, even those in the survivor's log that it did not know to be committed. Nothing tells a retry of one from a new job, so [neither gets a free answer](forgotten-job-gets-another-answer.md).

At first [an interrupted restart](interrupted-restart-deletes-the-survivors-jobs.md) still lost the jobs.

**Test.** `TestARestartedShardKeepsTheJobsOfItsSurvivor`
