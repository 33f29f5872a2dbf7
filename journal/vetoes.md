# Ending a hold through the vault

## The problem

A hold outlasted promise 2's 30 seconds while its job's home had no majority. [The proof](bugs/hold-outlasts-30-seconds.md) that this can't be mended has two sides that share nothing.
With no allowance they share the vault, and nothing that binds leaves a home before the vault has it. So the home's record can decide.

Reading the record is not enough. The home's log may have the charge, committed or not, and a later leader would ship it.

## The rule

1. **A record has a summary,** if a restore from it would be [lossless](exact-restores.md) and the shard has logged release 7. That gives the outcomes of the home's own attempts at the head, from some attempt on.
2. **A holder whose home is silent reads that record.** It goes on only if a leader wrote it in the epoch that the attempt names, and its summary reaches back to the attempt.
   It takes the summary's outcome, if there is one. An attempt with none is aborted if the head is of a later term, or if the record has a *veto* of it.
3. **Once the hold is 15 seconds old, the holder adds a veto,** by a swap over the very record that it read. It changes nothing else.
4. **A leader replaces a record that has vetoes only by one whose head has logged them.** That entry aborts each attempt. If the log has charged one, the entry *voids* the charge.
5. **A leader proposes that entry alone,** with none other under way. It then drops all that it had in memory, as if it had just been elected.
6. **If the record is lost,** and an operator asks for a new one, the leader first asks the other shards of each charge that may be unshipped whether they have refunded it. It logs those as vetoes.
   A shard that is asked forgets any reading of the record that is under way.

Voiding takes the charge out of the book and out of the charge log, whose later charges move up. The job waits again, as it would have if its entry had come too late. Its draw is offered for reuse no more, and a job that had reused it waits again too, unless it could only reuse, its patience had ended, or the entry already has 16 MiB of jobs. It is then refused at no cost.

## The argument

Let R be a record with a summary, which has no commit of attempt A.

1. **Nothing of A has left the home while R's head is the vault's.** Steps 1 and 2 of [the argument for restores](exact-restores.md#the-argument) show that no seed, commit, refusal, spend or export has left for any entry after that head.
2. **If the head is of a later term than A, no record will have A's commit.** An attempt commits only in an entry of its own term. Every later record's log extends this one, and terms never fall along a log.
3. **If R has a veto of A, no record has A's commit at its head.** Records change only by swaps, so they form one sequence. Other holders, an order, a claim and a refusal all keep the vetoes and add no commit.
   So the first record without the veto is a leader's, and by rule 4 its head has aborted A, or has a lossless restore, which aborts it too. An abort is final. A leader whose log lacks that head can't swap, whatever its disk or memory has gone back to. A late write has an old tag, and fails.
4. **So A's seed never leaves.** It would need a head at or after A's charge. The first such head is after the entry that voided it, and by rule 5 no reply, lease or outcome from before that entry still waits at the gate.
5. **All shards end alike.** By 3 and 4 nobody is told of a commit. The home says "aborted", and so does a restore from any of these records. A holder that reads a commit in a summary knows just what the home would have told it.
6. **Nobody sees the log change.** The voided charge and all after it are beyond the head. No receipt quotes them, since none has an answer, and no export has them. So the audit needs no new record, and both verifiers stay as they are.
7. **The book is as if the charge had been a hold, and refunded.** That is exact unless a load has since folded the counters of its slice, or the days have paid a fee on their spend.
   So a leader logs no load that folds while a sliced charge across shards is unshipped, and takes no new one meanwhile. A fee is paid only by a closed dataset whose shards have shipped all.
   What a project's charge has unlocked stays so. The slice also leaves its analyst's own account, unless that has since been folded for its size.
8. **After a lost record** the vetoes are gone. A holder that has acted on one has logged or proposed its refund, and reports that. Any other will read only the new vault. So rule 6 logs every veto that had an effect.

**If the vault itself goes back,** a veto can hit a charge whose answer is out. The home then usually finds an older record than it has noted, and heeds nothing. If it heeds a veto of a job whose answer is stored, it keeps the charge and makes the other shards count it, as after [a rollback](salvage-with-a-vault.md).
It can also lose a veto. So a leader that has written no record for 10 seconds makes rule 6's inquiry about its charges of that age, and goes on without any shard that is down. That is a second line of defence, and no proof.
A holder consults the vault only while its own record there is current. That leaves a holder that lives in a copy of the vault, which the promises already exclude.

| Case | Why nothing more is needed |
|---|---|
| Three stores | The record is one linearizable register, which already has several writers. |
| Salvage | A kept replica's voided charge is gated, and was never shipped, so it is dropped. |
| A rolling upgrade | A summary needs release 7 in the shipped log, so no leader that could swap is of 0.6.0. |
| An allowance | Its records have no summary, so nothing is vetoed. One that is logged after R has no ceilings until a record has it, and that record has heeded the vetoes. |
| A home that is only slow | It still replies, so its holds are not in doubt. The simulation fails if a vault with calls of 4 to 28 seconds causes a veto. A needless one costs an entry and a second attempt. No step rests on a clock. |
| Work that starts on a charge | A scan needs the seed. An excerpt needs a stored answer. A purchase is on one shard. Followers serve no reads. The index only knows the ID, which stays the job's. |
| A snapshot between the charge and the veto's entry | It is only a prefix. A record's head is always the last applied entry, so a replay voids the charge too. |
| A swap whose reply was lost, or that was sent twice | A veto draws a new nonce and makes a new tag. So the leader does not take that record for its own, and the second copy fails. |
| Other writers | The minute's renewal is a leader's swap. Growth and a change of keys keep the bytes. A record with a summary has format 2, which the commands of 0.6.0 refuse. |

## Options that lost

| Option | Why |
|---|---|
| Decide in the vault before the home logs the charge, or log a hold at the home and confirm it later | Either adds a write to every job across shards, since a receipt needs the charge's place in the log. |
| Commit once all holds are shipped, as in a parallel commit | The home would be obliged to charge a job that it has since cancelled, or whose token is revoked. |
| Restore a vetoed home from the vault, which voids all that is unshipped | It is exact with no new code. But any outage of 20 seconds under load would end in a restore, which needs the catalog and all three stores, and can be refused. |
| Let each replica go back to the head | Savepoints pass the head, so it takes an undo log, and a read before each write to the store. |
| Append a record that cancels the charge | Both verifiers would have to accept charges that are taken back, which is just what a forger wants. |
| One flag that vetoes every open attempt | A new leader can begin attempts before its predecessor's swap removes the flag, and a holder would then abort those too. |
| Abandon the job in place of reopening it | It is simpler, and breaks promise 5 for each job that a crash catches. |

The first version of the argument left out the lost record, and the fold. Both were found by asking what else reads or changes a charge.
The simulation found that a restored shard never started: it takes no turn until the catalog names it, which waits for its first record, which waited for the vetoes.
It also caught a void that rebuilt the chain from stored bytes, once [users' numbers](users-numbers.md) made those differ from the hashed ones. One method now hashes a charge.

## Checks

`vaultmodel` searches up to 451,574 states, with an allowance that comes, a rollback with memory, orders that are taken back, late swaps and a lost record. It catches eight planted mistakes.
`TestVetoSeeds` runs the real code with slices, wide charges, projects, loads and three stores. It demands that each day spends exactly what the released answers cost, and that receipts' heads lie in the final log. 800 seeds passed, and it catches seven planted bugs.
On six real nodes both holds ended after about 16 seconds. The home voided both charges, and both verifiers accepted the ledger.

## The cost

In the timed simulation of 40 shards, at 5 to 2,000 jobs a second, a job writes up to 1% more bytes to the vault. Its median wait moved by -3% to 0%, which is noise. One shard has no summary.
A load that replaces rows can wait for one write to the vault, and sliced jobs across shards are sent again meanwhile. A shard that lacks the vault may so fall behind the catalog until it is back.
After a lost record, a home that had unshipped charges waits for those jobs' other shards.

## What is left

- A summary has 16 pages of 1,024 attempts, and each term starts a page. A holder that was away while its home decided more, or was restored, keeps its hold until the home is back.
- In an outage a list of jobs can show an unshipped charge as answered, and a job can be refused for the budget that it took. A veto undoes neither, and neither costs anything.
- After a lost record, a home waits for a shard that is down. That shard may have vetoed the charge and spent the budget again, or taken its commit and seen it answered. The home can't tell, so it can neither ship nor void it.
- A fold of an analyst's own account is inferred from their count of ranges. If one came after the charge, and refunded holds hide that, the account is too low by at most that slice.
- A home that has committed nothing for three seconds [stops saying "unknown"](bugs/hold-stays-while-disks-hang.md), and so counts as silent.
- A home that replies and can't ship says "unknown", and is not vetoed, or no job could outlast a slow vault. It [ships through another node](bugs/one-shards-outage-keeps-holds.md).
