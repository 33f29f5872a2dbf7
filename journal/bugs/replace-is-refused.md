# The status gave a remedy that was refused

**Found by** a tester of the operator's tools, on release 0.6.0.

**How it showed.** `ration cluster replace` refused a dead spare that stood in for a lost node, since that "would leave 2 active nodes". It also refused its own repeat, once the new machine had taken longer than `replace_after` to start.

**Cause.** A stand-in's successor was added as an idle spare. And a node counted as added by an earlier try only while it was active.

**Fix.** The successor stands in at once. A node is recognised by its addresses, zone and kind, whatever the healer has made of it since.

**Tests.** `TestASpareThatStandsInCanBeReplaced` and `TestAddingANodeCanBeRepeatedOnceItIsCalledLost` in `internal/server/repair`.
