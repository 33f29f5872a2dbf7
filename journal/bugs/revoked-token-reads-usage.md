# A revoked token read analysts' spend

**Found by** the check of a record of requests against the promises. Just after a heal, a node reached the shard before the catalog. One run of that race on the code just before this fix did not show it.

**Cause.** `usage`, the export and the holds sent the shards no bearer, so nothing but the node's own copy checked the token.

**Fix.** They come under [the rule for stale copies](../stale-copies.md).

**Test.** `TestANodeWithNoWitnessTellsNothingFromItsCopy`.
