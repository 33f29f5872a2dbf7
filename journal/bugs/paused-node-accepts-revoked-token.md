# A node that woke served a revoked token

**Found by** a trial of limits and access. After a pause of 6 s, 20 of 30 wakes gave a revoked steward the analysts' spend and the key for patients' IDs. On the code just before this fix the race did not show in 10 wakes, though its cause was there.

**Cause.** The node asked its peers once, over links that they had hung up, and took the failure for news that nothing had changed.

**Fix.** It asks until a peer with a recent copy answers, for up to 3 s after waking or starting. Spend and the key also come under [the rule for stale copies](../stale-copies.md). While the catalog has no majority, a node's first jobs now wait out those 3 s.

**Test.** `TestANodeThatWasAwayAsksAgainBeforeItAcceptsAToken`, `TestANodeWithNoWitnessTellsNothingFromItsCopy`.
