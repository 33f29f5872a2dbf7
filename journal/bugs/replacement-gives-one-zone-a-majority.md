# Replacing nodes gave one zone a shard's majority

**Found by** a tester of the operator's tools, after an earlier run had hinted at it. Nodes in two zones were being replaced, and only one new machine ran. It took the vote of the old node in the other zone.
Losing its zone then stopped those shards, though the status said that any zone could be spared.

**Cause.** A leader knew which nodes were wanted, and not their zones. The status read only the wanted placement.

**Fix.** Of the sound voters that are to leave, the one whose zone has most votes goes first. If that is the leader, it hands over first. The status says that a zone can be spared only if that holds for the present voters too.

A dead voter still goes before a sound one, whatever the zones. Keeping it would spare no zone either, and would spare no node.

**Tests.** `TestANewVoterTakesThePlaceOfOneInItsOwnZone` and `TestAZoneCanBeSparedOnlyIfThePresentVotersCanSpareIt`.

## The leader's own replacement

A later tester of membership showed that the leader did not hand over first. It promoted its replacement, so its zone had two of four votes for about 1.5 s, and losing that zone then stopped the shard.

It now hands over to any fit voter, even one that is to leave too, and that one swaps the two in one change. Only if no other voter is fit does it still add the vote first. The first test now covers that choice. The tester's script said right once it read every node's log for the promotion.
