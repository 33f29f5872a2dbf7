# A repeated add replaced a running node's key, and undid its renewal

**Found by** a trial of the operator's tools. After the next `renew` the node fell back to its first certificate.

**Cause.** The command wrote the folder whatever the cluster replied. The catalog kept only the newest renewal, which was then for a key that the node didn't have.

**Fix.** A node's folder is written whole, once, and the command says when it is a repeat. It refuses to write one for a node that is already running. A node serves the newest renewal that fits it.

**Test.** `TestAddingANodeAgainKeepsItsKeysAndHeedsReplace` and `TestARenewalThatDoesNotFitLeavesTheLastInForce`. It cost nothing.
