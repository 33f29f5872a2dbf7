# A client that kept retrying kept a charged job from nodes that could finish it

**Found by:** A trial of the core.

**How it showed:** A client's node was cut off from a charged job's rows. The client got 503 `finishing` for as long as it asked, though six nodes
could compute the answer.

**Cause:** A free lease went to whoever asked. Each failure doubled the rest before another node was tried, and each request began that rest again.

**Fix:** When a node that asked for a job cannot compute it, the home hands it to another node at once.

**Test:** `TestANodeThatKeepsAskingAndFailingDoesNotKeepTheJob` in `internal/ledger/leader`.

**Cost:** While no node can reach the rows, each retry makes two nodes try, not one.

**Tries that failed:** Refusing the lease to nodes that had failed was the first idea. It would have kept a client waiting for up to 28 s after the
rows came back, so it was not built.
