# `vault admit` used a removed node's keys to the store

**Found by** a tester of restores, who removed node 1 and changed the bucket's keys. The first step of a site's restore then failed.

**Cause.** The command read the first node's `vault.yaml`. An operator's copy of the cluster's folder does not show who is removed.

**Fix.** It tries each node's file, until the vault's own catalog says that this node is a member. If none is, it takes the last that worked.

`ration up --vault` reads the same file, but its nodes run in that folder and note their removal there.

**Test.** `TestAdmittingPassesOverTheVaultThatARemovedNodeHad`
