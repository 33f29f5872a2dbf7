# A rolled-back machine lets a cap be spent twice

**Found by** reasoning about [rollbacks](../proven-rollback.md), and shown on real processes by a trial's checker of histories.

**How it showed.** One node of three is down while the others sell a day's whole cap. They die, and one is restored from a snapshot. It and the node that was down sell the cap again.

**Cause.** The snapshot takes the node's mark back with its data, and the only peer that knows better is away. A starting node waited half a second for its peers.

**Fix.** A mark in the machine's memory exposes restored disks. After a boot, a replica votes only on the word of enough peers, the vault or an operator.
Until 0.4.0 it also voted after four minutes, so a longer absence still sold the cap twice.
[The design](../rollback-or-reboot.md) has the costs, which fall on promises 2 and 5.

**Test.** `TestARestoredMachineSellsNothingWhileThePeerThatKnowsIsDown` on real processes, which CI also runs with an absence of six minutes, `TestABootedMachineThatItsGroupNeedsVotesOnAnOperatorsWord`, and `internal/cluster/replica/confirm_test.go`. The tests of recovery now
restore the memory too, or shorten the wait, since they need a rollback that goes unnoticed.

**Still open.** A snapshot [with the machine's memory](../rollback-or-reboot.md#with-the-machines-memory).
`test/known/cases/rollback-that-hides-lost-time-spends-cap-twice.py` shows it, and is expected to fail.
