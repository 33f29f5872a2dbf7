# Ceilings: what a shard may release before the vault has it

## The problem

A restore rebuilds a shard from the vault, which may lack the shard's last entries. If answers had left for those entries, the new group would sell their budget again.
Waiting for the vault always would mend that, and break the promise that a job needs only a majority of its own shards.

[The default has since become no allowance](default-allowance.md). What this page calls the default is now named `unlocked`.

## The terms

The **head** is the last entry that the vault has. A day's **ceiling** is an amount in the same record. The **logged ceiling** is the shard's own copy of it, in its Raft log.
An **outage** starts when the vault has been silent for a second. A day's **exposure** is its held plus spent. Under a limited allowance, every unshipped claim counts at its whole cost.

## The argument

1. **The vault's ceiling is never below the logged one,** as of the record's head or any later entry. A record is made from the greater of the logged ceiling, the last
   record's and the wanted one. The log raises a ceiling only from a record that has landed. A new allowance lowers the logged ceiling at once, and starts a new *edition*: a record
   forgets the ceilings of an older edition, and so does the log.
2. **Whatever leaves is shipped, or left while its days' exposure was within the logged ceiling.** Only two things let an answer exist: a seed, and a yes to a hold. Both wait at the gate.
3. So take the record over which a restore swaps. If all that ever leaves the old group is shipped in it, a day has lost at most what it had in use at the head. Otherwise take the last
   unshipped claim that left. The exposure then counted every claim that has left, and by 1 it was within this record's ceiling. The restore starts the day at the greater of the two amounts, with no counters.
   Nothing here needs the old group to stop.
4. **An analyst's limit holds too.** The unshipped claims and the dropped holds add up to at most what is written off, since exposure counts the first whole, and [the restore the second](vault-check.md#a-sliced-hold-is-written-off-whole). That amount counts against everybody's limit. The default allowance needs [one more term](#sliced-jobs-in-a-long-outage).
5. **No hold of an answered job is refunded.** A refund needs an abort from the attempt's home, or a permanent no from one of its shards. Only the epoch that the attempt names gives either,
   and that one group is also the only one that could commit or say yes. Any other epoch repeats what its log has, or says "unknown". A restored home says "committed" of an old attempt with
   no outcome, which can only cost budget. [With no allowance it aborts it](exact-restores.md).
6. **An abort is logged** once a vault is attached. Without one a leader aborts by not proposing. But a machine that is rolled back with its memory would forget that, and its log would still contain the head.

## Choices

| Question | Options | Choice |
|---|---|---|
| What waits for the head? | All mail: a busy home always has unshipped entries, so its requests for holds would wait too, for up to two more round trips a job. | Every reply, lease and abort. Other requests, commits and the replies to a pass release nothing. |
| What leaves in an outage? | All mail up to the first entry that passes a ceiling, as in the model: one charge from the second before the outage would then silence the shard, stated reasons included. | Each item has a form that releases nothing: a record without its seed, a refusal, or "unknown". |
| How does a job wait uncharged? | A check in `apply`: followers do not know of an outage. | Advice. The leader's book, and the copies that passes and quotes read, give no room beyond the ceiling. Safety rests on the gate alone. |
| How is exposure kept? | A list of unshipped claims grows for as long as an outage lasts. | Each day keeps what slices have saved it in two periods. The older is dropped once it is shipped. That overstates exposure by a few tenths of a second of jobs, and by refunded sliced holds. |
| How are attempts of two epochs told apart? | An epoch in every key and charge would change three stored formats. The high bits of the term were a wrong guess, which the simulation caught as holds that never ended: real terms are times, and use 63 bits. | An attempt's sequence number has its home's number of restores in its high bits. Calls and arrivals are numbered the same way. |
| What does a new allowance do to the logged ceiling? | The first model set it to 0, so attaching a vault, or changing the allowance in an outage, would stop every job until the next swap. | It falls only to what the new allowance wants. The model checks this rule. |

Ceilings ride on every swap, so they are millionths of the cap, rounded down to a hundredth of the allowance, and stored as changes from day to day. A day that equals the one before costs nothing.

## A new day's first ceiling

A day's logged ceiling is 0 until a record with that day has landed. A load that was confirmed just before, or in an outage that only a shard saw, left days on which no job could run until the vault was back.
So a load is now confirmed only once each shard has logged a ceiling for its days. That only withholds a reply, so the argument above stands. It can add the 100 ms between two entries of ceilings to a load of new days.

**A second reading agrees.** The wait only reads the book. It also ends, since a day that wants no ceiling is not awaited, and any other gets one in the record that ships its load.
On three nodes and two shards, the vault was cut off straight after each of 18 loads, six times with a leader killed too. A job on the new days was answered each time. Six loads that only the catalog could ship were not confirmed.
A raised allowance and an early unlock have no such wait, so a leader that dies just then, in an outage, can leave the lower ceiling. Jobs then wait, and nothing is overspent.

Ceilings bound what a *restore* forgets, and not what a *rollback* does. A whole cluster's backup was started with its vault out of reach, and a day whose cap was 1 had then paid for 1.8.
`docs/promises.md` stated that limit, but three other pages said that a vault rules it out. They now state it too.

## What is given up

- A job that is charged in the second before an outage is noticed, beyond a ceiling, gets `finishing` until the vault is back.
- A new leader in an outage does not know which of its unfinished jobs were shipped. It holds back those on days that are beyond their ceilings.
- Under a limited allowance, sliced jobs count whole in an outage, so they can wait for the vault although they fit the unlocked budget.
- Listings, cancellations and refusals leave in an outage whatever the allowance, since they release nothing. A restore may forget those. [With no allowance, ends no longer do](exact-restores.md).

## Sliced jobs in a long outage

Counting claims whole broke promise 5 under the default allowance. Four jobs at 0.3 of the cap, each about another age, use little more than 0.3 of it.
In an outage the fourth waited.

The cap does not need whole claims: a restore starts the day at its ceiling with no counters, so the day's sliced use only has to stay under that.
Step 4 needs them. One analyst's job can hide under another's counter, and so add more to their own spend than to the day's.

| Rule | Mends | Gives up |
|---|---|---|
| Skip the count where the ceiling is the cap, since a restore leaves nothing there | Days that are fully unlocked | Nothing known, but paced days still wait |
| Count claims whole only for analysts with a limit | Datasets with no limits | Limited analysts still fill the ceiling, so they and others can wait. A limit that is set after the restore misses what its analyst spent in the outage. |
| Under the default allowance, count sliced use alone, and let a restore charge the day's whole total to every limit | All | After a restore, a limited analyst also bears what others had spent, and not only the write-off |

The last was chosen, in a tighter form. The part of a day's spend that is on no slice, its *base*, lies under every job. So one analyst's forgotten jobs cost at most the
restarted total less the base at the head. That is the write-off plus the day's largest counters, and a restore counts both against every limit.
It does so under a limited allowance too, which an unshipped entry may have changed to the default. With none, the ceiling is 0 and nothing unshipped has left.

The audit is weaker by the same amount: forgotten jobs may cost as much as the write-off plus the day's spend on slices.

## A second reading of the checker's rule for write-offs

13655f6d changed only `test/together`, so no restore gives more back than before. A day still restarts at no less than its ceiling or its use, with each open hold at its whole cost, and the model needs no change.
A job can be answered while another shard still has it as a hold. A restore then moves that cost into the write-off, so a checker that adds the job to the write-off counts it twice. The earlier rule was wrong there.
The checker still holds *all* answers against the cap, and against the day's spend with its write-off. So budget that came back would show, whenever the job ran.

## The three rules, as of 0.6.0

- **In an outage, the ceilings bind.** A seed, or a yes to a hold, leaves unshipped only while its days are within their
  ceilings, counting each unshipped claim at its whole cost, and never for a wide charge or a project. It also takes a failed call, and a leader that has checked
  its log against the record since it started.
- **A ceiling rises in the vault first, and falls in the log first.** With a fraction as the allowance, it is that much
  above what is spent. With `unlocked`, it is 2% of the cap above what is unlocked or spent.
- **A restore raises each day's spend to its ceiling,** and drops its holds. The **write-off** and the day's largest
  counters count against every analyst's limit. A hold becomes spend if its restored home has no outcome for it.
