# A removed node could sign until somebody rotated the key

**Found by** reading the documents, which left that step to the operator.

**Cause.** Removing a node and rotating the receipt key were two commands.

**Fix.** A removal rotates the key. If the node that took the command dies first, or is the removed one, which must not choose the next key, the catalog's leader does it within a moment. It does not wait for the shards, since a node must be removable while one is down.

**Test.** `TestRotatingTheKeyShutsARemovedNodeOutAndChangesNoReply`.
