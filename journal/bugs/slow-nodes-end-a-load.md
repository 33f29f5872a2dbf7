# A load was refused as incomplete when its nodes were slow to confirm it

**Found by:** The whole test suite, under the race detector on an overloaded machine.

**How it showed:** Sixteen tests failed at once with "has fewer than 2 reachable copies", though every copy was stored.

**Cause:** Before a commit each node checks each of the load's files, and had ten seconds for all of them. A slow node counted as one without copies.

**Fix:** The check has the two minutes of a transfer. A node that is down still ends its call at once, and one that is not needed gets two seconds.

**Test:** `TestALoadIsConfirmedBySlowNodes` in `internal/store/blockstore`.

**Cost:** With a hung disk and a day really missing, the refusal takes two minutes.
