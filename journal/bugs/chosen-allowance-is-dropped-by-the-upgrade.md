# An upgrade dropped an allowance that was chosen during it

**Found by** a tester of the new default allowance, before any release had it.

**How it showed.** `vault attach --allowance unlocked` was confirmed during an upgrade, and then became `none`. Also, the status was healthy for ten seconds before an old default changed.

**Cause.** The old default was recognised by the cluster's release, which is recorded last.

**Fix.** It is recognised by the release of the node that proposed the entry. Once every node is upgraded, the status has a problem until the old default is gone.

**Tests.** `TestAnAllowanceThatIsChosenDuringAnUpgradeStaysAndKeepsItsRecord` and `TestTheOldDefaultAllowanceEndsAndItsExportStillAgrees`.
