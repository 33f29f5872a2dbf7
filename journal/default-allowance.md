# No allowance by default

## The problem

A vault that was attached with no flags let a shard spend all unlocked budget without telling it. That put promise 5 before promise 1, and testers showed three results.

- A rollback sold a cap twice: when a backup started before its vault was mounted, when the store took 0.6 s a call, and when the machines stalled for 0.9 s.
- A restore from a vault that lacked nothing wrote off every unlocked day, so 0.001 spent became the whole cap.
- A restore forgot a job that was answered in an outage, and its retry paid again.

A wait can be undone, and none of these can.

## The rule

**By default nothing that binds leaves a leader before it is shipped.** The argument is the one in [shipping.md](shipping.md): the vault holds one history, and all that was released is in it.
So a restore replays every released charge and needs no write-off, and a group that lacks one is fenced before it releases anything.

The old default remains as `unlocked`. Under any allowance, a leader now uses it only if both of these hold. Until then its outage is *barred*: jobs are told why they wait, and nothing that binds leaves.

1. **Calls have failed.** That takes two failures, the later of them a second into the wait, or one failure three seconds in. A slow store only ever gives a barred outage, after three seconds.
   The node's own check of the vault, which gives up after four seconds, counts as such a failure once the leader has waited three, and its call has taken twice as long as its last.
   The wait counts at most 250 ms for each turn, so a stall adds little to it, and the one call that the stall timed out is not enough.
2. **Its log has all that the vault had at some time since the replica opened.** A backup is opened anew, so it either reads the record and is fenced, or never passes this test.
   Followers read the record once too, so a failover in an outage still works. A leader that fails the test hands over to a follower that passes it.

With an allowance, a rollback can still forget what was spent in a real outage, and a snapshot with memory passes test 2. That is what choosing one accepts.

**A ceiling follows what is spent, and not what is held.** The [argument for ceilings](ceilings.md#the-argument) holds for any wanted ceiling, so this is safe. Holds that are open when an outage begins now use up some of its allowance.
An entry that changed the allowance before release 0.5.0 still counts holds, since stored entries keep their meaning.

**With no allowance, a restore keeps the counters of slices.** It folds them only because a forgotten job's slice is unknown. Here the record's ceilings are 0, and a logged ceiling rises only from a record.
So the old group releases nothing beyond the head, even if it logs another allowance. Every released job is then a charge in the replayed counters, or a hold, which is written off whole and so counts under every value.

## Stored clusters

An entry that attached a vault under release 0.4.0 with the old default still means `unlocked`. Once every node is upgraded, the catalog's leader logs `set_allowance none`, unless a steward has ever set one.
Like any change, it takes effect only once it is shipped. A shard's next record has both its whole log and the lower ceilings, so a restore from an earlier record writes off by the old rule.

The word `default` on the command line or in the API now means `none`. Keeping its old meaning would give the unsafe choice to those who asked for no choice.

## Holds in an outage

With no allowance, a hold that is open when an outage begins lasts until it ends, which breaks promise 2's 30 seconds. New jobs take none. Three ways to free it were weighed, and each can pass a cap.

| Who frees it | What goes wrong |
|---|---|
| Any home, with an unshipped abort | A home that was rolled back to before its commit calls an answered job aborted. |
| A home that has checked its record | The same, if its snapshot has its memory: it had checked, and the commit came later. |
| The shard itself, if it never said yes | A snapshot with memory from between the hold and the yes. The record's head is then in its log, so it is not even fenced. |

In each case the node sees just what it would see had nothing been rolled back, and only the vault can tell the two apart.
If every shard has lost the vault, the hold costs little, since no job can spend that budget anyway. If only the home has, it [ships through another node](bugs/one-shards-outage-keeps-holds.md).

The same rule bounds how slow a vault may be. A hold lasts through its own shard's write and then its home's, and each may first wait for one that is under way. With writes of over 15 seconds, no job across shards
can both run and have its hold end within 30 seconds if it aborts, however long it may queue. Ration [lets the hold last longer](slow-vaults.md).

## The cost

- By default, an outage of the vault stops all new answers, [even free ones](bugs/restore-forgets-a-free-answer.md). Paid answers are still retried. A steward can choose an allowance beforehand, but not during the outage.
- A vault that hangs is noticed after three seconds, and not one. An allowance is then used once the node's own check has timed out.
- If every replica of a shard restarts during an outage, its allowance is unusable until the vault is back.
