# A slow connection was hung up on a network that loses nothing

**Found by:** CI, once, under the race detector on a busy machine.

**How it showed:** `TestHarmedDiskIsRepaired/a_segment_deleted` failed while it stored its answers, before any harm: 1,564 writes ended with "node 3: node is unreachable". All three nodes had every answer afterwards.

**Cause:** The tests' network says that it loses nothing (`Config.Lossless`), so that silence shows only that a peer is slow. The rule for a peer heeded that, and the rule for one lane did not: it hung up after 8 seconds, which fails every call to that peer. The peer stays up meanwhile, so the test, which repeats a write only after a false alarm, saw none. The race detector and 2,348 writes at once can starve a reader that long. CI's log does not show why its calls broke; this is the only way that gave the same message when the test was starved on purpose.

**Fix:** Both rules ask `isLossless`. A real node never sets it, and behaves as before.

**Test:** `TestASlowReaderKeepsItsConnectionWhereNothingIsLost` failed with the same error before, and passes. With nine copies of the first test on two cores, the old code hung up and gave that error in one copy, and the new code in none.

**Cost:** None.

**Not mended:** Under that load, 30 clusters on two cores, or when paused for over half of the time, the test still fails in another way: writes pass the store's limit of 20 seconds and end with "context deadline exceeded". The store is right to give up then, and the test's limits and workload stay. With 12 clusters on two cores it passed.

**Wrong guesses:** The day's changes to the answer store: the failure came before a folder was harmed, and the test sets no `CheckFolder`. A handshake of the bulk lane that passes its limit: that happened often, but its frames then take another lane. One that ends just as its limit closes the connection would fail the calls, and was never seen.
