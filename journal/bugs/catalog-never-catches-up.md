# A node never caught up on a large change

**Found by** a trial of limits and access. A node on a 100 Mbit/s link missed a schema of 7.5 MB, fetched it again for as long as it was watched, and accepted revoked tokens.

**Cause.** A pull had 500 ms for a reply of any size, and kept nothing of a late one. Status did not compare the nodes' versions.

**Fix.** Callers still wait 500 ms, but the fetch goes on behind them, one for each peer, with a time limit that doubles. A reply ends after 256 KiB or one entry. Status names a node that is behind and has had no recent word.

**Test.** `TestANodeCatchesUpOnAnEntryThatTakesItsLinkSeconds`, `TestSummarize`. Several peers may each send the large entry: the case fetched 57 MiB, against 813 MiB and no end before.
