# A frozen catalog could revoke and erase nothing

**Found by** a reader of the journal.

**How it showed.** With no vault, two of the catalog's three disks were lost. Jobs went on, and no change was ever taken again.

**Cause.** Only a vault could begin a new epoch of the catalog.

**Fix.** `ration cluster restart-catalog` begins one from the nodes' copies. [The decision](../restarting-the-catalog.md) says why that is safe, and why it must end loading.

**Limits.** It refuses if the catalog was lost before the upgrade to 0.5.0 ended, or if a running shard has logged a change that no copy has.

**Tests.** `TestARestartedCatalogRevokesAndErasesAndTakesNoRows`, `TestLateDisksYieldToARestartedCatalogWhichRepeatsTheirRevocation`
