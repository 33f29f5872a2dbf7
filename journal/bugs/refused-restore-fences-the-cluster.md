# A refused restore stopped the cluster, and a drill passed an old vault

**Found by** testers of the vault. With an old copy of the vault in place, a drill said that the cluster could be restored. The nodes refused the restore, but then decided nothing, and served no retry.

**Cause.** Only the nodes compared the vault with what they had seen, and only after the order, which is also the fence.

**Fix.** Both commands first ask each node for its report, on the peers' port and with the folder's certificate, and apply the nodes' own test of records. The link joins no lane, so it is not taken for that node.
The nodes still test an order, since one may have been silent. So that refusal, and the one for a catalog that changed after a rollback to before the vault, still leave the order in the vault.

**Cost.** Each command waits up to 10 seconds for addresses that neither answer nor refuse.

**Test.** `TestAClusterThatHasRefusedAnOldVaultIsFreedByARebuild`.
