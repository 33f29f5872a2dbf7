# An upgrade made the audit report a rollback

**Found by** a tester of the new default allowance, before any release had it.

**How it showed.** On a cluster of 0.4.0 with a vault, `audit verify --earlier` failed with `rolled_back` after the upgrade.

**Cause.** An export writes each stored change anew, and the old default allowance had been renamed from `default` to `unlocked`. No archive had that allowance, so no test saw it.

**Fix.** A change's record keeps the old word if the cluster had not yet recorded release 0.5.0, so old and new nodes also agree during an upgrade.

**Tests.** `TestTheOldDefaultAllowanceEndsAndItsExportStillAgrees`, on a new archive of 0.4.0, and `TestAnAllowanceThatIsChosenDuringAnUpgradeStaysAndKeepsItsRecord`.
