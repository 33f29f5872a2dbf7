# Status said healthy while a node lacked its blocks

**Found by** a trial, as a lead: just after a cut healed, a node had none of 300 blocks.

**Cause.** There were two. A node's count of missing blocks was believed if it was as new as the last change of nodes, and not the last load. That
was mended earlier in this release. And the node that gathered the status judged by its own catalog, which lacked the load if it was the one
that had been cut off.

**Fix.** If any node reports a later version, the gatherer catches up and asks again, or says that it could not.

**Test.** `TestANodeThatMissedALoadIsNotHealthyWithoutItsBlocks`, which failed in two runs of three before. My first version passed without the fix:
on three nodes, the catalog's own group keeps health back until the copy is current. A status can now take a second round of reports.
