# An interrupted restore waited for its whole time limit

**Found by** `TestOneRolledBackMachineSpendsNothingTwice`, twice, which was then made to restore later. A returning node exposed the rollback of the one that was restoring, which set its replicas aside. A restart does the same.
The command waited for up to 30 minutes, and then asked to be repeated.

**Cause.** An epoch may be founded only once, so a node that has lost its claim can't take it up again.

**Fix.** The claimant gives a new order if it has had no replica of its claimed epoch for three seconds. That is the very swap that a repeat of the command makes. It gives up after four orders in all, so that a node which dies of the replay doesn't use up the epochs.
A group that has already written to the vault has run, and losing its only disk still takes an operator's order.

**Tests.** `TestARestoreOutlivesARestartOfItsNode`. The first test no longer waits for the exposure. Nor do the tests with no allowance wait for the vault before they kill the nodes.
