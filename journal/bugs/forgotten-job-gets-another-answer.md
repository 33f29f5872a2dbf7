# A job that a restart forgot got another answer for free

**Found by** the author of [the fix that keeps a survivor's jobs](restart-deletes-surviving-jobs.md), by reading.

**How it showed.** A job paid while one of its shard's three nodes was down, and the other two lost their disks. After `restart-shard`, its retry reused an older answer, so one ID had two.

**Cause.** The restart stopped new charges on the loaded days, and not reuse, excerpts or shared tables.

**Fix.** The catalog notes which days were loaded at each restart, and the shards log that. A restarted home gives no free answer to a job that ends on one.

**Why that is enough.** A forgotten job's home is the shard of its last day, and that day was loaded. So its retry comes to this home, and can neither pay nor be free. The same holds for a job that waits in the survivor's state. Other homes have forgotten nothing, and go on as before.

**Cost.** New IDs lose those free answers too. An ID has no date, so nothing tells them from retries.

**Limits.** Until every node is upgraded, only the upgraded nodes keep the rule, and only for new jobs. If an update of a lookup has since moved a forgotten request to other days, its retry is a new job there.

**Test.** `TestAJobThatARestartForgotGetsNoOtherAnswer`
