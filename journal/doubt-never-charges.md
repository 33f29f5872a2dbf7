# Doubt never ends in a charge

## The problem

A home can't read SQL, answers or sockets, so it asked its node four separate questions about a waiting job: whether its analyst may still send it, whether it must be planned again, whether an excerpt answers it, and whether a connection waits for it. Each had its own optional interface, queue and timer, and the simulation implemented none. Each also ended its doubt by a guess:

| Doubt | The guess of 0.5.0 | What it cost |
|---|---|---|
| Does a connection wait? | Yes, if a node watched the job in the last 15 s | A closed or dead connection paid. |
| Does another connection wait? | No, if its node did not answer | A live query was cancelled. |
| Can the free answer be read? | No, after two minutes | The job paid. |
| Is there a free excerpt? | No, if the first whole answer would not do | The job paid. |
| Has its analyst lost access? | No, if no withdrawal was applied yet | One that was ahead in the log cancelled the job. |

## One check

Every try at a waiting job starts with one `check` (`leader/check.go`). It asks the node whatever is open, in order: access and the plan, each whole answer that the job's search finds, and the shared tables. The node answers each with a `ledger.Finding`. `Unknown` leaves the job waiting.

## Why a closed connection never pays

An attempt that would charge a connection's job first sends an *invitation*, as the reply to the watches of that job. A session that gets one polls its socket, and only then repeats its watch with the invitation's number. The attempt counts that as one more vote.

- The number is that of one call of one leader, so no earlier message can have it. Hence the socket was open at some moment after the attempt began.
- The attempt goes on without its charge after four seconds. So a node that pauses between its poll and its reply is too late, unless the pause is shorter than that.
- A node that is dead, hung or cut off accepts nothing. Its job is left out of passes until somebody watches it again.
- A new job is checked in the same way, just before it is sent to its home.

What remains is a connection that closes between that poll and the charge's entry. No protocol can exclude that, and PostgreSQL too commits a statement whose client has just gone. Nor can a node know that a client's machine has lost power, until TCP's keepalive says so.

**Fairness.** The attempt takes its holds, and counts its claim at home, while the invitation is open. So no job that ranks lower can take its room, just as with a vote of another shard. A job that nobody has watched lately is not invited at all, since a hundred dead ones would otherwise hold the room for four seconds each. A job that has only just arrived, or whose leader is new, counts as watched.

**Beside 0.5.0.** A watch says whether it takes invitations. One that doesn't counts as an acceptance, as it did in 0.5.0. A leader of 0.5.0 ignores the field, and still asks the nodes.

## Why a live connection is never cancelled

A job that nobody waits for can't pay, so cancelling it is only tidying, and need not be hurried. A session that leaves cancels its job only once *every* other node has said that no session waits for it. If one is silent, the job stays, and the node goes on asking for ten minutes.

A session can still join between those answers and the cancellation. So the cancellation is logged as `deserted`, and a session whose job ends so sends the next one. [Resending had failed before](bugs/live-connections-job-is-cancelled.md), since a user could meanwhile have cancelled the job by its ID. That needed a job to be cancelled under a hung session, which now cannot happen. The clocks and the second question by which a session found out who had cancelled its job are deleted.

## A free answer that is out of reach

The job waits two minutes, and is then refused, with the way to pay. Waiting for its whole patience was the other option, but an answer that is lost for good would then hold each asker for a day, and promise 5 wants a decision within five minutes. While it waits it is left out of passes, since it would not use the room.

A job that then pays with reuse off takes the lost answer's place, if the leader still remembers that loss. Otherwise a lost answer would bar its question for good.

## A withdrawal that is on its way

A shard cancels a waiting job whose entry comes after an unchecked withdrawal. Changing that rule would have split replicas of two releases. Instead the leader proposes no entry for a waiting job while a withdrawal of its analyst's is applied or proposed. Only the leader proposes, and entries apply in order, so none can come between. The same hole was in the answers that shared tables give to waiting jobs.

## Options that lost

- **The session sends the whole job again when invited.** It would be judged as a new arrival, after the room had been open to others for a round trip.
- **The home calls the session's node.** Its calls fail at once across a broken link, where a watch and its reply still get through.
- **The home counts a job's sessions, and cancels at zero.** A new leader knows none of them, and can't tell that from zero.

## What the simulation found

`RunWithChecks` demands that no job pays for a question that has been answered. One seed in 2,000 broke that, by a race that 0.5.0 has too. An analyst's limit of 0 bars reuse, and a steward raised it while a job was claiming its ID. The attempt searched again only after a new charge, so the job paid. It now also does after new settings.

With 600 connections waiting on three nodes, all had their answers 0.3 s after an unlock, and 0.4 s under release 0.5.0 (one run of each). So invitations cost nothing that shows.

A search finds only what is applied, so a waiting job also missed a whole answer that was proposed just ahead of it. The leader now notes such proposals by fingerprint, and puts off the job's own until that one is applied. It does so for five seconds at most, or a stream of them could keep the job waiting.

[A new job does the same](bugs/racing-job-pays-for-an-excerpt.md), but only once.

## Three charges that stay

| The charge | Why no fix is sound |
|---|---|
| A connection closes between its last poll and the charge's entry. | The two happen on different machines, so some moment lies between them. The job keeps its ID, so the same query gets that answer free. |
| A job whose rows are lost keeps its spend. | A node may have sent the answer before it was stored, and died. The ledger then looks the same as if none had, and a refund would let the day be spent twice. |
| A waiting job outlives the provider's token that sent it. | Such a token lasts minutes and a job may wait a day, so nearly every queued job of these users would be cancelled. Its user signs on again and gets the answer. Revoking the user does cancel it. |
