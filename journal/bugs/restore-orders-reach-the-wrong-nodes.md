# A restore filled a mount point, or waited for a removed node

**Found by** a tester of the vault.

**How it showed.** 
- `restore --catalog` made a node whose disk was only late write into its bare mount point.
- `up --restore` waited for half an hour if node 1 had been removed while it was dead.

**Cause.** A waiting node took any order for the catalog to mean that its disk was new. `up` always named its first node to carry the order out.

**Fix.** A waiting node does so only if every group's restore is ordered. `up` names a node that the vault's catalog has as active.

**Test.** `TestARestoreOfTheCatalogLeavesALateDiskAlone`, `TestUpRestoresWithoutANodeThatWasRemoved`.
