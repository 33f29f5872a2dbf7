# The audit passed what it had not checked

**Found by:** The outside checks of release 0.2.0.

**How it showed:** Both verifiers read only the last `--answers`, passed an empty file, and saved an export that a proxy had cut.

**Cause:** A repeated flag replaced the earlier one, and an export had no end mark that the command checked.

**Fix:** Every file is read, a charge seals its request, and an export without its end is an error. The fix is part of [the work that was
kept](../unreleased-work.md), and [the outside check](../outside-check.md#each-fault-on-release-020) says how its tests did on 0.2.0.

**Test:** `TestEveryFileOfAnswersIsChecked`, `TestAnExportWithoutItsEndIsCutShort`, `TestSpendThatARollbackLostIsCounted`.

**Cost:** Auditors need this release's verifiers.
