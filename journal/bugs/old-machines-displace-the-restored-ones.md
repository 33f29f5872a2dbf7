# Old machines took the places of the restored ones

**Found by** a tester of the operator's tools. Two machines of three were taken for lost, and new ones got their names. When the old ones booted, they were let in, and the restored cluster stopped.

**Cause.** A restore with a survivor keeps the lineage, so nothing told two machines with one certificate apart. A lane wrote to whichever had dialled last. A plain replacement of a machine had the same fault.

**Fix.** A node is the process that its address leads to. Each process draws an instance, and names it when it dials. If a peer already has a link to another instance, it dials the node's address, and asks who is there.
It closes the other's links, and turns it away when it dials again. That one exits if its own address, as it knows it, leads to another process too. If nothing answers at the address, the link is accepted as before, so a node that can only dial still works.

This changes only which of two processes is heard. Votes are still guarded by marks and challenges, so an old machine that comes back while its replacement is down is a node with an old disk, until the replacement returns.

**Cost.** One more handshake when a machine has booted and its old links are still open. If its address does not answer, that link starts three seconds late. A peer whose DNS still leads to the old machine turns the new one away meanwhile.

**A first version** exited on any peer's word. A tester of this fix restored a site under new names. One old machine, which still knew the old addresses, then stopped every restored node.

**Tests.** `TestAPeerWithAnOldAddressStopsNobody`, `TestOfTwoTwinsTheNodeIsTheOneAtItsAddress` and `TestOldMachinesStopBesideTheirReplacements`.
