# A node with a damaged catalog's mark led a shard and decided nothing

**Found by** a trial of the fixes to disks and membership. The catalog had no majority, and a shard's preferred leader came back with one bit of `mark.catalog` flipped. Every job of that shard got 503. [An earlier fix](thawed-shard-charges-revoked-job.md) caused it.

**Cause.** A leader that is behind its mark decides nothing, but it still took and kept the lead.

**Fix.** It hands over and says that it is unfit, as a node does that is stopping or whose disk hangs.

**Test.** `TestAMachineThatAbstainsIsNotLeftToLead`, and `TestALeaderDecidesNothingOnAnOlderCatalogThanItsNodeHasHad`.
