# With no allowance, a restore is a failover

## The problem

[No allowance](default-allowance.md) kept seeds, votes and aborts from leaving a shard unshipped. Commits, refusals and balances still left, and a restore was written for the case in which answers had left too.
The final check of 0.5.0 found three results under default settings.

- A restored home said "committed" of every old attempt with no outcome, so [a job that never ran spent on some of its days](bugs/restore-spends-an-abandoned-hold.md). A restored shard also wrote its own holds off.
- [A refusal was forgotten](bugs/restore-forgets-a-refusal.md), and the job then paid.
- [A balance showed a charge](bugs/spend-falls-in-a-restore.md) that the restore forgot.

The simulation missed them, since it asked only that spend cover the answers, and it ran the rules of 0.4.0.

## The rule

A shard is **strict** unless it has an allowance, and has logged that a record in the vault had that allowance.

1. **A strict leader tells nobody of a commit, a job's end or a day's spend before the vault has the entry.** In an outage it says "unknown" of the attempt, and answers 503 for the job.
   It shows a day's spend as of the head, and the rest as held. If it does not know that amount, the balance gets 503. So does an export with a charge that the vault lacks.
2. **A restore is lossless if the shipped log ends with no allowance,** in an entry that every node of the cluster could read as this rule. It keeps the holds and the counters, writes off nothing, and lists the epoch that it ended.
3. **A home aborts an attempt that has no outcome, if the attempt names a listed epoch.** It logs and ships that abort like any other. Of any other earlier epoch it says "committed", as before.

## The argument

Let R be the record over which a lossless restore swaps, and E the epoch that it ends. No leader of E can swap again, so R's head is the last that any of them hears of.

1. **Every leader of E is strict about all entries after the head.** It has applied the head, at which the allowance is none and every logged ceiling is 0. It may go on to log another allowance, but no record will have that, so it stays strict and its ceilings stay 0.
   That allowance does let aborts leave unshipped, which is harmless: the new epoch aborts those attempts too. A leader that has not applied the head can speak only of entries that R has.
2. **So no seed has left for a charge after the head,** and nobody has been told of its commit. Leaders of 0.5.0 told commits at once, but all their entries come before the one that rule 2 asks for, and so are in R.
3. **An attempt of E with no outcome in R was therefore never answered, and no shard has spent it.** Only E could commit it. The new epoch never does, and E can ship nothing. So aborting it refunds no answered job, and all its shards end alike.
4. **A kept hold ends as its home says.** It counts against the cap and its analyst's limit until then. Each yes that left E is a hold in R, or has its outcome there, so every answered job is held or spent on the new epoch's days.
   The new epoch still gives no permanent no for an attempt that names E, and takes no hold for one.
5. **Each restore is judged by itself.** A later lossless restore lists only its own epoch, so it does not abort what an earlier one may have forgotten. Epochs are listed whole, with their random bits, so a rival epoch is never taken for an ancestor.
   A shard that is restored with an allowance beside a strict one writes its own holds off, as before. That costs budget and gives none back.
6. **Spend does not fall.** A balance that waited at the gate rests on entries in R. One that left in an outage showed the spend at a head that its leader had shipped itself, which is no later than R's, and no earlier than any that was shown before.

A rollback with memory adds nothing. Its leader may commit an attempt in a history of its own, but cannot ship that, and so tells nobody.

`vaultmodel` searches these rules with three shards, each restored while its old group lives, with and without an allowance at the home. It catches a commit that skips the gate, a gate that goes by the allowance alone, a dropped hold, and an abort after a restore that was not lossless.

## Choices

| Question | Not chosen | Chosen |
|---|---|---|
| Which attempts does a restored home abort? | All old ones, as the prototype did. After a restore with an allowance, that refunds answered jobs. | Those of listed epochs |
| When is a shard strict? | While no day has a logged ceiling, which needs no new state. The simulation found a home whose days were all loaded in the outage. Under `unlocked`, it kept another shard's hold for over 30 seconds. | Until a record has had its allowance |
| What does a balance show in an outage? | The prototype took each unfinished, unshipped job's cost off the spend. A sliced job costs more than it adds, and a new leader takes every job for unshipped, so spend fell in the outage itself. A 503 for every balance would last the whole outage on any busy cluster. | The leader copies each day's spend when it makes a record, which takes 8 bytes a day. Only a leader that took over in the outage, with charges after the last head that its log has noted, answers 503. |
| What does a shard tell a home about a claim that an unshipped charge has made impossible? | "It can never fit", which the home would make a final refusal. | That it waits for the vault |

## What stays

- A job that only waited, and was first logged in the outage, may be unknown after a restore. It was promised nothing, and its retry is a new job.
- So is a 409 that rested on such a job. A client that gets one has sent two requests under one ID, and after the restore either may have it.
- An answered job can show as held on its other shards for as long as an outage lasts, if they missed the commit and the home has later charges that the vault lacks.
- Dry runs and offers are advice, so they never get 503 for this.
- A record that 0.4.0 or 0.5.0 wrote is restored by the old rule, since its leaders told commits unshipped.
