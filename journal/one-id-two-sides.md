# Why two sides of a partition can both use an ID

This is about a cluster with no vault. With one, [intents](intents.md) cross the cut.

## The claim

Put every node on one of two sides, so that one has a majority of shard P and the other a majority of shard Q. Let no message cross for over five minutes.
An analyst sends request A, for days of P, to P's side. She sends a different request B under the same ID, for days of Q, to Q's side. Both arrive after the cut, and both fit.

No protocol keeps promise 5 and gives either of them 409.

## The proof

Compare three runs. They are the same until the cut, and each side has the same timing and random numbers in all three.

1. Only A is sent. P has its majority and A fits, so by promise 5 P's side charges A within five minutes.
2. Only B is sent. Likewise Q's side charges B.
3. Both are sent. A node acts only on its state, its clock and what it receives. Nothing crosses the cut, so P's side receives just what it did in run 1, and charges A. Q's side receives just what it did in run 2, and charges B. ∎

The proof uses only that nothing from either side, sent after that side's request arrived, reaches the other before it has charged its own. So it also holds if the
sides are down in turn, and if the cut began while A's ID was on its way to Q: a protocol that waited for Q's reply would have had to give up within five minutes, and charge A.
Making the ID name its shard, or letting a side refuse, would change the API or promise 5.

So there are just two fixes, and both cost more than the bug, which passes no cap and gives each request its own right answer.

| Fix | What it breaks |
|---|---|
| A job waits until its analyst's index has logged its ID. | One shard's outage stops that shard's analysts on every day. A job may need only its own shards. |
| With several shards, only [bound IDs](../docs/api.md#binding-an-id-to-its-request) are taken. | Every program that names its own jobs, as with `--id nightly-report`. Whoever wants the guarantee can bind their IDs now. |

## What Ration does short of that

Let A be logged first, at P. Then B gets 409 at Q in each of these cases.

| Case | Why |
|---|---|
| Both reach the index | Its log orders their claims. |
| P has told Q of A | Q's entry for B checks Q's claims. P tells every shard, and goes on trying under each later leader. |
| Q reaches P, and not the index | B claims its ID in P's log. That has A, or else it has B's claim first, and A was not logged. |
| Q reaches a third shard that P has told, and not the index | B claims its ID there too. |
| Q reaches the index, and A did not | If P reached Q, then A claimed its ID in Q's log. If not, Q was apart from P, so B claims its ID in P's log until P has said that the index lacks nothing. |

## Where Ration stops short of the proof

Each needs Q to be unable to learn of A from the index. Only the first has been seen on a running cluster.

- The proof needs a cut of five minutes, and Q waits only seconds. Waiting four minutes, as [a booted machine](rollback-or-reboot.md) does, would give 409 after any shorter cut.
  It would also delay by that much every job whose index and one other shard are away, to spare an analyst who gave two requests one ID. That is a choice.
- Only a shard's leader speaks for it. A minority of P's replicas that Q can reach is not asked.
- P sends A's ID when it has logged A, or up to 5 ms for each shard later, once its last such message is acknowledged. From 8 shards up, it may then wait up to 0.4 s more for a job's message and entry to travel with. A cut in that time loses an ID that an earlier message could have carried.
- If the index is in reach and has missed A, Q asks only P, and only if it has noticed that they were apart. That lasts until P has caught the index up.
- An index [tells a home that an ID is free](swamping-the-vault.md#a-jobs-wait-for-a-distant-vault) before its vault has the claim. Up to release 0.6.0, a restore or a rollback of the index then opened the ID to another request.
- IDs that 0.2.0 or 0.1.0 logged are known only to their home and their index, until [the home has told the others](bugs/old-job-id-pays-again.md) after the upgrade.

If Q has not heard of A and neither the index nor P is in reach, a request that meets a late `DELETE`'s record at Q gets 410. It is not charged.

**Checked** by a second reader. The proof is sound, and needs only separate majorities. It was taken to cover short cuts too, which it does not: the first item above is new.
