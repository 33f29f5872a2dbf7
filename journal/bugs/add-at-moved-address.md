# A new machine got the ID of a node that had moved

**Found by** a trial of the operator's tools. `cluster add` for the address that node 2 had left said "Added node 2", and two machines ran as it.

**Cause.** A request that equals a node's record was taken for a repeat, and the catalog never hears of `peers`.

**Fix.** The request is refused if `peers` puts that node elsewhere. For a cluster of `up`, the command takes the next ports. Writing the new address to the catalog was the other way, but `peers` may name a proxy that only one node uses.

**Test.** `TestANewNodeNeverGetsTheIDOfOneThatMovedAway`. A moved node's first address stays taken until it is removed.
