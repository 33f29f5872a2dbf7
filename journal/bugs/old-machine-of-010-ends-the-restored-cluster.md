# An old machine of a 0.1.0 cluster stopped every restored node

**Found by** a tester of upgrades. A cluster that 0.1.0 had founded was restored on two nodes. The third came back with its old disk, and the two restored nodes exited with 3.

**Cause.** Of two lineages the lower goes on. Data from before charters has the lineage 1, which is below that of every restore.

**Fix.** That lineage ranks after all restores, and before all other foundings. Nothing stored changes.

**Test.** `TestARestoreOutranksEveryKindOfFounding`.
