# The status did not say that booted machines were behind the vault

**Found by** a tester of the vault.

**How it shows.** Two of three machines were put back from snapshots and booted. Nothing served, and the status said only that there was no leader.

**Cause.** Such a replica never stands for election, and only a leader reported that the vault was ahead.

**Fix.** A replica reports that itself. The status names it while its group has no leader, and points to the restore.

**Test.** `TestOneRolledBackMachineSpendsNothingTwice`
