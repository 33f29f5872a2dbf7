# Replaying 0.1.0's log left its wide jobs out of the index

**Found by:** a trial of the operator's tools.

**How it showed:** After a crash and an upgrade, a job was listed once for each retry, and another request under its ID was charged.

**Cause:** 0.1.0 listed a wide job in an entry of its own, even when its home was its analyst's index. The new index stored such an entry only for
other homes.

**Fix:** It stores every such entry.

**Test:** `TestAListingOfFormat1IsKeptOnceAtItsOwnHome`.
