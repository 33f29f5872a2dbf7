# A hand-back in an outage took the balances away

**Found by** a run of the whole CI, in `TestWithNoAllowanceARestoreUndoesNothingThatWasSaidInAnOutage`.

**How it showed.** While one shard could not write its record, reads of the budget got 503 for as long as that lasted. The manual says that they show the unshipped charge as held.

**Cause.** A node other than the preferred one had won the shard's first election. Ten seconds later, in the outage, it handed the lead over. Only the old leader knew how much of the spend the vault had, and the new one rightly refused to guess.
The rule against moving a group in an outage looked only at whole nodes that lack the vault.

**Fix.** A leader whose own calls to the vault fail no longer hands over for mere preference. It still does if it is slow, stopping or unwanted, or if another node reaches a vault that it does not. The balances then get 503 as before.

**Tests.** `TestALeaderStaysOnlyWhileTheVaultFails` has the rule, and `TestAMachineThatStaysIsNotHandedToThePreferredNode` that a leader heeds it. Each fails without its half of the fix. On real nodes, restarting the preferred leader just before such an outage gave the 503 without the fix, and the held charge with it. That check is not in the suite, since any election would fail it.
