# A former leader with a damaged state refused a sound one

**Found by** a trial of the fixes to disks and membership. Its log ended in entries that never committed. It gave up every group, and with one disk lost the shard froze.

**Cause.** A state that ended within the log had to match it.

**Fix.** One that contradicts no committed entry is taken, and the log starts afresh after it. A group for which there is no state now costs only its own replica.

**Test.** `TestALostStateIsFetchedFromAnyPeerThatHasOne` and `TestAStateThatNobodyHasCostsNoOtherGroupItsVote`.
