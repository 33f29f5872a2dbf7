# After a refused restore, no command could free the cluster

**Found by** a tester of the operator's tools.

**How it showed.** The vault had gone back, and the nodes rightly refused to restore from it. The order had fenced every group all the same, and a rebuild needed the fenced catalog to check its token. Expired certificates and a lost vault blocked each other in the same way.

**Cause.** A rebuild could be ordered only through the API.

**Fix.** It can be ordered [on a node's machine](lost-vault-locks-operator-out.md), and the refusal says so. The fence stays until then: an order in an old vault may have been carried out by nodes that know no better.

**Test.** `TestAClusterThatHasRefusedAnOldVaultIsFreedByARebuild`.
