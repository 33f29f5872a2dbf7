# Restoring the catalog while a shard's nodes were away split the cluster

**Found by** a tester of the operator's tools.

**How it showed.** The shard's nodes came back and looked healthy, but no job ran through the others, and a drain ended them for good.

**Cause.** A node with an empty disk started a new lineage after ten seconds, whichever groups were restored.

**Fix.** It does so only if every group's restore is ordered, or every node has answered that it has none. Otherwise it waits to learn the old one.

**Test.** `TestARestoreOfTheCatalogWaitsForTheNodesOfTheShards`.
