# A returning node stayed behind on a modest link

**Found by** a trial of the operator's tools. At 20 Mbit/s a schema of 1.2 MB was enough. The node took back its shard's lead, so later loads and revocations failed.

**Cause.** That of [the larger case](catalog-never-catches-up.md).

**Fix.** The same.

**Test.** `TestANodeCatchesUpOnAnEntryThatTakesItsLinkSeconds`.
