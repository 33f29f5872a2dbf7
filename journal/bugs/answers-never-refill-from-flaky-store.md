# One failed read in a hundred kept the answers from ever coming back

**Found by** a tester of the vault.

**How it showed.** After a restore, the cluster never became healthy.

**Cause.** The refill ended at its first error, and began again from the first pack.

**Fix.** It walks the packs in order of time, and carries on from where it stopped. A refill, a drill and a replay also try each read five times.

**Test.** `TestAWalkOfTheVaultCarriesOnAfterFailuresAndPauses`.
