# A restore shut out the nodes that had survived

**Found by** a tester of the operator's tools, on release 0.6.0.

**How it showed.** After the first machines had been replaced, `ration restore --all` on a spare made every other node exit with 3. And about every second restore on a first node left a surviving spare unable to reach any group, under a healthy status.

**Cause.** A node asked only the cluster's first nodes for the charter. Otherwise it relied on one greeting from each peer, which is lost if its replicas have yet to start. The claimant of a restore waited ten seconds for a charter, and then started a rival lineage, even though it saw the old one in a peer's report.

**Fix.** A node with no charter also asks any present node. A claimant asks the peer whose report has a lineage, and never starts another while that peer's replicas run.

**Test.** `TestANodeGetsTheCharterFromAnyPeer` in `internal/cluster/replica`.
