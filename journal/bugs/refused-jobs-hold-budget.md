# A stream of refused jobs kept a day held

**Found by:** a trial of the ledger and scheduler.

**How it showed:** One analyst's jobs over a spent day were each refused, free, and another's job on an untouched day expired beside them. It was told
that the day was not yet unlocked.

**Cause:** A home asks all shards to hold at once, so a job that one shard refuses for good first holds on the others, and those holds overlapped
without end. The false reason came from counting proposed holds as spent.

**Fix:** For 10 seconds after such a refusal, that analyst's jobs first ask every shard whether they fit, and hold only if all say so. The estimate of
a wait no longer counts proposals as spent.

**Test:** `TestRefusedJobsKeepNobodyFromADay`.

**Cost:** One more round trip for those analysts' jobs across shards.
