# A rebuild exited 0 and left a damaged record

**Found by** a tester of the vault. A shard had no leader for a moment during the command, and its jobs waited until a second rebuild.

**Cause.** A damaged record is kept if nobody can replace it. That was meant for frozen groups, and was applied to any without a leader.

**Fix.** For a group that is not frozen the request gets 503, which names the group, and the command retries. The other groups' records are mended meanwhile.

**Test.** `TestARebuildSaysThatADamagedRecordAwaitsItsLeader`
