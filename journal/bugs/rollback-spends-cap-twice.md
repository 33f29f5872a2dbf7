# A rolled-back machine lets a cap be spent twice

**Found by** reasoning about [rollbacks](../proven-rollback.md), and shown on real processes by a trial's checker of histories.

**How it showed.** One node of three is down while the others sell a day's whole cap. They die, and one is restored from a snapshot. It and the node that was down sell the cap again.

**Cause.** The snapshot takes the node's mark back with its data, and the only peer that knows better is away. A starting node waited half a second for its peers.

**Fix.** A mark in the machine's memory exposes restored disks. After a boot, a replica votes only on the word of enough peers, or after four minutes.
[The design](../rollback-or-reboot.md) has the costs, which fall on promises 2 and 5.

**Test.** `TestARestoredMachineSellsNothingWhileThePeerThatKnowsIsDown` on real processes, and `internal/cluster/replica/confirm_test.go`. The tests of recovery now
restore the memory too, or shorten the wait, since they need a rollback that goes unnoticed.

**Still open.** A peer that is away for longer than the wait, for which [no fix is possible](../rollback-or-reboot.md#beyond-the-wait-no-fix-is-possible) beyond one more minute, and a snapshot with the machine's memory.
`test/known/cases/rollback-spends-cap-twice.py` shows the first, and is expected to fail. The other cases about rollbacks begin with the second.
