# After a restart, a cluster of many shards served almost nothing

**Found by** a trial of the ledger. It came with [telling every shard each ID](id-names-two-requests.md).

**How it showed.** Five nodes of two cores and 40 shards, with some hundreds of answered jobs at each home. After a restart of all nodes no job was answered for over 30 seconds, and shards kept losing their leaders.

**Cause.** A home logged how far it had told a shard only at the end of a page, of about 1,000 IDs. So each new leader told all 39 others the whole open page again. An ID that a shard has already costs it the read of
an archive's page, in its Raft loop. Stalled shards logged each resend too, and held elections, whose winners began again.

**Fix.** A home logs a shard's place within the page after each KiB, which is about 15 IDs. A shard logs one message from a home at a time, and drops those that come meanwhile.

**Tests.** `TestANewLeaderRepeatsFewIDs` and `TestASlowShardLogsIDsOnceThoughTheyAreResent`. With 850 jobs at each home, the trial's script saw none of 35 jobs answered. It now sees all, the slowest in 5 seconds.

**Cost.** One more field in the `Told` command and in the header, both in format 3. A home logs up to one small command for each message of IDs, which shares an entry with others.
