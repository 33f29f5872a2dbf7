# Replacing nodes gave one zone a shard's majority

**Found by** a tester of the operator's tools, after an earlier run had hinted at it. Nodes in two zones were being replaced, and only one new machine ran. It took the vote of the old node in the other zone.
Losing its zone then stopped those shards, though the status said that any zone could be spared.

**Cause.** A leader knew which nodes were wanted, and not their zones. The status read only the wanted placement.

**Fix.** Of the sound voters that are to leave, the one whose zone has most votes goes first. If that is the leader, it hands over first. The status says that a zone can be spared only if that holds for the present voters too.

A dead voter still goes before a sound one, whatever the zones. Keeping it would spare no zone either, and would spare no node.

**Tests.** `TestANewVoterTakesThePlaceOfOneInItsOwnZone` and `TestAZoneCanBeSparedOnlyIfThePresentVotersCanSpareIt`.
