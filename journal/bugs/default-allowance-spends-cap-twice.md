# A rollback sold a cap twice, with a vault and no flags

**Found by** a tester of the defaults, in three ways: a backup that started before its vault was mounted, a store that took 0.6 s a call, and a stall of 0.9 s.

**Cause.** The default allowance let answers leave unshipped in an outage. A leader declared one 10 seconds after a start without having read its record, and counted a slow store or its own stall as silence.

**Fix.** [The default is no allowance](../default-allowance.md). Any allowance is used only after calls have failed, by a replica that has checked its log against the record.

**Cost.** By default, new jobs wait during an outage of the vault.

**Tests.** `TestABackupThatStartsWithoutItsVaultSpendsNothingUnderAnyAllowance`, `TestASlowVaultNeverLetsTheAllowanceBeUsed`, `TestANodesOwnStallIsNoOutage`, `TestOnlyAReplicaThatHasSeenItsRecordUsesTheAllowance`, `TestALeaderThatMayNotUseItsAllowanceReleasesNothing`.
