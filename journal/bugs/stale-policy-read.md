# A node showed a policy from before a confirmed change

**Found by** the checker of recorded requests, as `stale_policy_read`.

**Cause.** The policy was read from the node's own copy.

**Fix.** It comes under [the rule for stale copies](../stale-copies.md). So it cannot be read while the catalog has no majority, except in an audit export.

**Test.** `TestANodeThatIsCutOffTellsNothingOfWhatItMayHaveMissed`.
