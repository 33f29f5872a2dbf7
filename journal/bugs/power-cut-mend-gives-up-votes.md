# A node with a damaged state gave up on a peer that had just started

**Found by** a trial of the fixes to disks and membership. After a power cut, and with one disk lost, the shard froze.

**Cause.** The peer lent its last flushed checkpoint, which was from before the start of the asker's log, and that counted as a no.

**Fix.** The request names the entry that the state must include. A peer whose log will take it there is asked again.

**Test.** `TestAReplicaThatHasYetToApplyItsLogIsAskedAgain`. `TestALostStateIsFetchedFromAnyPeerThatHasOne` has the steps, but passed before the fix too, since its peer won the race.
