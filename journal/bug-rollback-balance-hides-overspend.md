# After a rollback is recovered, the balance hides the overspend

**Found by** reading what [the recovery](proven-rollback.md#putting-the-charges-back) leaves behind.

**How it shows.** A cap of 1 is [spent twice](bug-rollback-spends-cap-twice.md), and the lost charge is put back. The status reports the loss, but the day's balance says that 1 was spent.
Only the audit shows 2. The lost answers' receipts no longer match the log's chain, and an ID that was used in both histories has two answers. The script checks only the balance.

**Cause.** A block's spend stops at its cap, because the rest of the ledger relies on that. The charge log keeps the full cost.

**Open.** No fix was tried.

**Test.** `test/known/cases/rollback-balance-hides-overspend.py`, which is expected to fail.
