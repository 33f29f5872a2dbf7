# A frozen catalog could revoke and erase nothing

**Found by** a reader of the journal.

**How it showed.** With no vault, two of the catalog's three disks were lost. Jobs went on, and no change was ever taken again.

**Cause.** Only a vault could begin a new epoch of the catalog.

**Fix.** `ration cluster restart-catalog` begins one from the nodes' copies. [The decision](../restarting-the-catalog.md) says why that is safe, and why it must take no new day.

At first it refused every load, and only at the commit. A tester showed that a restoring load then gave up the lost files and loaded nothing, and that erasures need such a load.

**Limits.** It refuses if the catalog was lost before the upgrade to 0.5.0 ended, or if a running shard has logged a change that no copy has.

**Tests.** `TestARestartedCatalogRevokesAndErasesAndTakesNoNewDay`, `TestLateDisksYieldToARestartedCatalogWhichRepeatsTheirRevocation`
