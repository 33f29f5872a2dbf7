# A hold outlasts 30 seconds while its job's home has no majority

**Found by** the design of [the commit protocol](../commit-protocol.md), and shown on real processes by a trial's checker of histories.

**How it shows.** A job's home loses its majority after another shard has logged the hold. That shard is sound, and the budget stays held until the home is back.

**Cause.** The other shards cannot tell whether the home charged the job. If it did, giving the hold back would overspend.

**Fixed with a vault and no allowance,** which is the default, by [vetoes](../vetoes.md). `test/known/mended/hold-outlasts-30-seconds-with-a-vault.py`, `TestVetoSeeds` and the leader's `veto_test.go` show it.

**Open otherwise.** `test/known/cases/hold-outlasts-30-seconds.py` has no vault, and is expected to fail. The proof below covers that. It also covers an allowance, under which a home answers without the vault, so that the two sides again share nothing.

## No protocol ends every hold in time

Take two shards, P and Q, and a job on days of both. Put every node and client on one of two sides, so that one has a majority of P and the other a majority of Q. Suppose that a protocol keeps promises 1 to 3 and 5, and that on a shard
with a majority every hold ends within 30 seconds of a lasting cut. From then on, each side has the job's cost either *spent*, or *free* for a job of its own, which promise 5 makes it run.
While the cut lasts the two must agree, or the job would have paid for some of its days and not for others.

Take a run without faults in which the job is answered, and number the messages between the sides from 1 to n as they arrive, up to the answer. In run k, the first k arrive as before and no later one ever does. All else, timing and random numbers too, is the same.

- In run 0, the side that was not sent the job has never heard of it. So it is free there, and thus on both sides.
- In run n, the job is answered. So by promise 3 it is spent on both.
- Runs k and k + 1 differ only in whether one message arrives. Its sender's side receives the same in both, so it ends the same way in both, and the other side must agree with it.

So run 0 ends like run 1, and so on up to run n, and free is spent. ∎

Hence in some run a sound shard must keep the budget undecided for as long as the cut lasts. A shard cannot tell a home that is down from one that is cut off, so the same goes for that.
A protocol can only choose who waits: deciding in a third group would move the doubt to that group's outages, and make each job depend on it, against promise 5.

## Other holds end in time

That is, once the holder has a majority and reaches a home that has a leader. The proof covers a home that is down or cut off. It does not cover one whose majority is back and
[waits for its peers after a boot](../rollback-or-reboot.md#what-it-costs), where promise 1 is put before promise 2.

A shard asks about each hold every second, and a call fails after 15 seconds at most. A new leader asks about all that it inherits.

| The attempt | Its hold ends by | Test |
|---|---|---|
| has ended, or its home has a new leader | the home's word | `TestHoldsThatEveryShardTookWaitForTheHome` |
| has a silent home, and another shard of the job in reach knows the outcome | that shard's word | `TestAShardThatKnowsTheOutcomeTellsTheOthers` |
| has a silent home, and another shard of the job in reach never held | that shard's logged no | `TestAShardThatNeverHeldFreesTheOthersAndRefusesALateCopy` |
| was turned down, or its job has ended, and it still awaits slow shards | the home's word | `TestTheHoldsOfALostAttemptDoNotWaitForASlowShard` |
| can still be charged | its decision. It is not abandoned, and each of its calls ends within 15 seconds. | |

**Fixed.** The fourth row was found by reading. The home called such an attempt undecided until its last call had ended. A cancelled job that took its holds in order could so keep them for 15 seconds for each
slow shard. The home now says that it is aborted as soon as it cannot be charged. That costs nothing.

A home that was [rolled back](rollback-spends-cap-twice.md) to before an attempt's term does not know its outcome either, until it reaches that term again.

**Checked** by a second reader. The proof is sound, and needs only separate majorities. It shows that some run must be in doubt, and not that each of Ration's must: a home's minority that knows
the outcome is not asked. The claim for all other holds left out the wait after a boot.
