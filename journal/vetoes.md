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

Voiding takes the charge out of the book and out of the charge log, whose later charges move up. The job waits again, as it would have if its entry had come too late. Its draw is offered for reuse no more, and a job that had reused it is refused at no cost.

## The argument

Let R be a record with a summary, which has no commit of attempt A.

1. **Nothing of A has left the home while R's head is the vault's.** Steps 1 and 2 of [the argument for restores](exact-restores.md#the-argument) show that no seed, commit, refusal, spend or export has left for any entry after that head.
2. **If the head is of a later term than A, no record will have A's commit.** An attempt commits only in an entry of its own term. Every later record's log extends this one, and terms never fall along a log.
3. **If R has a veto of A, no record has A's commit at its head.** Records change only by swaps, so they form one sequence. Other holders, an order, a claim and a refusal all keep the vetoes and add no commit.
   So the first record without the veto is a leader's, and by rule 4 its head has aborted A. An abort is final. A leader whose log lacks that head can't swap, whatever its disk or memory has gone back to. A late write has an old tag, and fails.
4. **So A's seed never leaves.** It would need a head at or after A's charge. The first such head is after the entry that voided it, and by rule 5 no reply, lease or outcome from before that entry still waits at the gate.
5. **All shards end alike.** By 3 and 4 nobody is told of a commit. The home says "aborted", and so does a restore from any of these records. A holder that reads a commit in a summary knows just what the home would have told it.
6. **Nobody sees the log change.** The voided charge and all after it are beyond the head. No receipt quotes them, since none has an answer, and no export has them. So the audit needs no new record, and both verifiers stay as they are.
7. **The book is as if the charge had been a hold, and refunded.** That is exact unless a load has since folded the counters of its slice, or the days have paid a fee on their spend.
   So a leader logs no load that folds while a sliced charge across shards is unshipped, and takes no new one meanwhile. A fee is paid only by a closed dataset whose shards have shipped all.
   Two things stay, and neither is spend of a day: what a project's charge has unlocked, and a slice in its analyst's own account, which may have been folded.
8. **After a lost record** the vetoes are gone. A holder that has acted on one has logged or proposed its refund, and reports that. Any other will read only the new vault. So rule 6 logs every veto that had an effect.

**If the vault itself goes back,** a veto can hit a charge whose answer is out. The home then usually finds an older record than it has noted, and heeds nothing. If it heeds a veto of a job whose answer is stored, it keeps the charge and makes the other shards count it, as after [a rollback](salvage-with-a-vault.md).
A holder consults the vault only while its own record there is current. That leaves a holder that lives in a copy of the vault, which the promises already exclude.

| Case | Why nothing more is needed |
|---|---|
| Three stores | The record is one linearizable register, which already has several writers. |
| Salvage | A kept replica's voided charge is gated, and was never shipped, so it is dropped. |
| A rolling upgrade | A summary needs release 7 in the shipped log, so no leader that could swap is of 0.6.0. |
| An allowance | Its records have no summary, so nothing is vetoed. One that is logged after R has no ceilings until a record has it, and that record has heeded the vetoes. |
| A home that is only slow | A veto costs it one entry, and the job a second attempt. No step rests on a clock. |
