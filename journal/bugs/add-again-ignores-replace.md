# A repeated add ignored --replace

**Found by** a trial of the operator's tools. The command said "Node 2 is draining", and node 2 stayed active.

**Cause.** The node returned early for a repeat, before it looked at what to replace.

**Fix.** It drains first, and then looks for a repeat.

**Test.** `TestAddingANodeAgainKeepsItsKeysAndHeedsReplace`. It cost nothing.
