# After a rollback was recovered, the balance hid the overspend

**Found by** reading what [the recovery](../proven-rollback.md#putting-the-charges-back) leaves behind.

**How it showed.** A cap of 1 was [spent twice](rollback-spends-cap-twice.md), and the lost charge was put back. The status reported the loss, but the day's balance and
the analyst's usage said that 1 was spent. Only the audit showed 2.

**Cause.** A block's spend stops at its cap, because the rest of the ledger relies on that, and the remainder was dropped.

**Fix.** The remainder is kept as the block's *excess*, and is added to the analyst's account. No decision reads it, as such a block has no room. Balances and exports show the sum.

**Cost.** A field in a run's record that is otherwise empty. A client can now see `spent` above `cap`. What 0.2.0 dropped shows only in the audit.

**Test.** `TestTheBalanceShowsACapThatWasSpentTwice` and `TestARecoveredChargeStopsAtTheCap`. The simulation now demands the spend of both histories beyond the cap too.

**What cannot be mended.** The bug's first description also had an ID with two answers, and receipts that stop verifying. Both are in analysts' hands before anybody can know
of the rollback. In [the proof](../rollback-or-reboot.md#beyond-the-wait-no-fix-is-possible), give both jobs one ID: the second run releases two answers under it, and
two signed receipts for one place in the chain. No single log agrees with both, and a verifier that passed them would also pass a ledger that had dropped a charge.
