# An old machine used its allowance, because it could not read its fence

**Found by** a tester of the vault's new keys, before any release had them. A cluster was restored elsewhere, and then removed a node. That node's old machine came back, and answered new jobs for a revoked token. It spent only what was written off.

**Cause.** The fence is the group's record, which was under a key that the machine lacked. It took that for an outage.

**Fix.** A record that a leader cannot open ends its right to the allowance, until it has read one. A fence was rejected, since a new member also lacks the key for a moment. So such a machine still serves old answers, as in any outage.

**Test.** `TestALeaderThatCannotOpenItsRecordUsesNoAllowance`.
