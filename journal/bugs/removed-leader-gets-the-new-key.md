# A removed node was sent the key that was made to exclude it

Scripts: `removed-leader-gets-the-new-key`.

**Found by** a tester of membership.

**How it showed.** In about one forced removal of the catalog's leader in 50, that node's log had the new receipt key.

**Cause.** The key was proposed as soon as the removal was committed. Transports shut the node out later, from another goroutine.

**Fix.** The catalog shuts a node out of the transport in the step that shows its removal. The proposer of the key first gives the removal to every node that is up, so that none passes the key on.

**Test.** `TestEveryNodeHasShutOutARemovedOneBeforeTheKeyIsReplaced`.
