# A node with a damaged state never asked a peer that was being replaced

**Found by** a trial of the fixes to disks and membership. With one disk lost, the shard froze.

**Cause.** It asked only the nodes on which the group should be.

**Fix.** It asks every node that is not removed, those first.

**Test.** `TestALostStateIsFetchedFromAnyPeerThatHasOne`. If none that answers has the state, it waits for all that are silent.
