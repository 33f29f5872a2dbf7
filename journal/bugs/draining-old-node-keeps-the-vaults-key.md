# A second draining node of 0.4.0 let a removed one keep the vault's key

**Found by** a tester of upgrades, once. A node was removed without `--lose secrecy`, and still read the vault.

**Cause.** The removal looked for older nodes only among the active ones, but any member holds the new key back.

**Fix.** It looks at every other member that is up.

**Test.** `TestAnyOtherRunningNodeOfAnOlderReleaseKeepsTheVaultsKeyInUse`
