# A clock that was set forward hid a snapshot of any age

**Found by** the author of [the check for lost time](../lost-time.md), who listed it as a limit.

**How it showed.** With no vault, two nodes sold a cap. One was put back with its memory and the present uptime, and sold the cap again with the third.

**Cause.** The only sign of such a restore was an uptime that had fallen behind.

**Fix.** A node also counts as booted after [a long absence](../lost-time.md#a-clock-that-is-set-forward): a minute in one process, unless a signal had stopped it, or ten minutes between two.

A tester found that the watch began only once the replicas were open, so a stop before that counted as a boot: `TestANodeHearsThatItIsContinuedWhileItOpensItsReplicas`.

**Cost.** One small write to memory each second. A node that returns after such an absence while a peer is down waits for that peer or an operator, unless it reaches a vault.

**Still open** for younger snapshots. [No wait closes that](../lost-time.md#why-no-wait-closes-the-first-of-these) without stopping a group after two plain kills.

**Tests.** `TestAnOldSnapshotWhoseClockIsSetForwardSellsNoCapAgain` and `TestOnlyAnUnexplainedAbsenceCountsAsABoot`. No real hypervisor was tried.
