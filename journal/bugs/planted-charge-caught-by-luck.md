# The simulation caught one planted bug only by luck

**Found by** CI's planted bugs: "a recovered charge stays at its home" got through all 20,000 seeds at one commit, and was first caught at seed 5,351 at the next.

**Cause.** It shows only if a machine is rolled back after a home has charged a job, and before the job's other shard has logged that. By reading, that used to take up to 400 ms. Since
[a home tells every shard each ID](id-names-two-requests.md), the outcome leaves with that message at once.

**Fix.** Before an unnoticed rollback the simulation now sends jobs across the home's edge, and restores the machine as soon as one is charged. Shards also recover in a random order. No check or limit has changed.

**Result.** The planted bug fails 10 of the first 723 seeds. Without it, 5,000 seeds pass.

**Tried in vain.** The same jobs with a fixed wait of 300 ms caught nothing in 2,000 seeds, with or without the random order. A check of each shard's charge log raised a false alarm: an entry that has a nonce may still reuse.
