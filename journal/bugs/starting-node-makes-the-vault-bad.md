# A node that was starting made a rebuild fail for good

**Found by** `TestARebuildSaysThatADamagedRecordAwaitsItsLeader`, in a run of the whole suite. The command got 400 just after a node's restart.

**Cause.** A rebuild, like an attachment, has each running node try the vault. One that did not serve that call yet counted as having failed.

**Fix.** That gives 503, which names the node, and the command retries. A node that waits for its disk holds both up in the same way, until it has one or is stopped.

**Test.** `TestAVaultIsNotCalledBadWhileANodeIsOnlyStarting`
