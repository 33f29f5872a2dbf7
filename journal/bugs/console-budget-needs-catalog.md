# A steward's budget page never loaded while the catalog had no majority

**Found by** a trial of the fixes for stale copies. One of those fixes caused it.

**Cause.** The page waited for the steward's controls, and the policy and the users [now need that majority](../stale-copies.md).

**Fix.** The controls load by themselves, show why they cannot, and try again on Refresh.

**Test.** `TestAStewardSeesTheBudgetWithoutTheCatalog`.
