# Replacing the only token while the vault was lost locked everybody out

**Found by** a tester of the vault.

**How it showed.** The old token was refused, the new one was never shown and could not come into force, and a rebuild needed a token.

**Cause.** A new token takes effect only once the vault has it. The client took the refusal of both tokens for a final failure.

**Fix.** `ration vault rebuild --lost --config DIR` gives the order on a node's machine, as `user recover` does. Whoever can do that has the vault's key already. The client shows the new token.

**Test.** `TestALostVaultIsRebuiltWithNoToken`.
