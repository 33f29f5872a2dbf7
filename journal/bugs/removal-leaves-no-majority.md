# A leader could remove a voter that its group needed

**Found by:** The whole test suite, in which a test of mending a lost state failed in about one run of twelve.

**How it showed:** A group of three was wanted on two nodes, one of which had lost its disk. It ended with no leader for good.

**Cause:** The leader removed the surplus voter before it had heard that the other's replica was gone. That left two voters, of which one was dead. A
real cluster never wants fewer replicas than a group has, so it was not seen there.

**Fix:** A surplus voter is removed only while a majority of the others is caught up.

**Test:** `TestNextChange`, and `TestALostStateIsFetchedFromAnyPeerThatHasOne` in `internal/cluster/replica`, which failed five times in about 80 runs before.

**Tries that failed:** The failure looked like a lost write, since the test reports a request that timed out as the number 0.
