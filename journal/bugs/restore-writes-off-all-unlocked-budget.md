# A restore wrote off all unlocked budget, and could forget an answered job

**Found by** a tester of the defaults. After 0.001 of the cap was spent, a restore from a whole vault left every day fully spent. A job that was answered while the vault was unmounted paid again after a restore.

**Cause.** The default allowance let all unlocked budget be spent without the vault, so a restore had to count it as spent, and could lack those jobs.

**Fix.** [The default is no allowance](../default-allowance.md), and an upgraded cluster that never chose one changes to it.

**Tests.** `TestARestoreWithNoFlagsWritesOffNothing`, `TestOnlyAnAllowanceThatNobodyChoseIsTheOldDefault`.
