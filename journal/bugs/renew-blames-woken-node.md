# Renew blamed a node that had only woken from a pause

**Found by** a trial of the operator's tools. It exited with 1, and said to replace the node's files.

**Cause.** A ready node with another certificate was taken for foreign, though it had yet to hear of its renewal.

**Fix.** Only a node whose catalog can have every renewal is blamed.

**Test.** `TestANodeIsBlamedOnlyOnceItHasHeardOfItsRenewal`. It cost nothing.
