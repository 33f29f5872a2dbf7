# Fault testing on real processes

## The problem

The simulation covers the ledger, and stands in for the catalog, the scans, HTTP and the clients. The glue between them had only
its own packages' tests. This test was written from the promises and the docs, and uses the HTTP API, the commands and signals.

## Decisions

**A record, and a checker that sees nothing else.** Traffic that judges as it goes cannot know what a request that timed out did.
Afterwards every ID has been resolved, so each balance that was ever read has two exact bounds: the answers received before it was
asked for, and the answers to jobs sent before it came back. At the end the bounds meet. That makes a general linearizability search
unnecessary, and it is why the same checker serves real machines.

**Every job asks for a count and a sum.** At ρ ≥ 100 the count is exact, so one missing or stale day shows. But an exact answer
is the same however often it is drawn, which would leave "a retry is identical" with little to test. The sum's bound of 1,000 keeps its noise
at σ of up to 100.

**Budget follows hunger.** My first caps were so large that 15,000 jobs saw no refusal. With a small fixed cap the rest of the run
is all refusals. The steward now unlocks a fifth more, or starts a dataset, whenever 120 jobs have been turned away.

**Proxies, not namespaces,** so that it needs no root. A cut link keeps its bytes and delivers them late, which is harsher than
dropping them. Streams between nodes carry both directions, so a cut is applied to the direction of the bytes and not of the dial.

**The moment between holds and decision** lasts about a millisecond, and the product has no hook to stop there. The test delays what the
home's leader receives by 40 ms, streams three-year jobs through it, and strikes mid-stream. Those jobs have a dataset to themselves, so
the first balance with nothing held bounds the holds' life from above. The bound includes half a second of streaming, and a balance
read makes a shard ask about its holds at once, not after a second. Holds in doubt are followed separately, through `/v1/holds`.

## What it found

No run has shown a block over its cap, a lost or doubled charge, a wrong value or a second answer.

| Found by | Fault | Fix |
|---|---|---|
| Random faults: 439 of the first 400,574 jobs | A node that had been cut off during a load failed to refresh its catalog, reached the job's home a moment later, and refused the job for good: "no data is loaded". | A home that has no such job also says how much of the catalog it has. If that is more, the node catches up or says 503. |
| The empty-disk test | A node restarted within a second of first catching up had not yet noted that on disk. It refused everything until the catalog had a majority, which promise 5 forbids. | The first note is synced before the node serves. |
| The test for the first fault, which took up to 40 s | A node that was cut off counted too few copies of a load, and refused its commit as incomplete. The client uploaded everything again, and with three steps on three nodes met the same one at every commit. | It says 503, and another node commits the same uploads. |
| Random faults: one round in 18 ended with a shard frozen for good | A bit flipped in a stored answer lay unread for a minute, while the cluster reported health. Then another replica lost its disk. Sending it a snapshot was the first read of that answer, so the sender gave up its data too, and one replica of three was left. | A node reads all of its ledger when it starts and then daily, and the cluster is not healthy before. |
| The test of lasting partial partitions, in a later run | A node whose link to the leader was broken said `no_majority` for as long as that lasted, though it reached the third node. The test had passed when the cut happened to cause an election. | Messages go round through a third node. The test now rejects a try in which the term changed. |
| A planted bug that "passed" | `go test` served a cached result: it cannot see the binary that a test builds. | The helper that builds it lists the source folders. |

The first and third are one mistake: a node gave a definite no from a view that it had no reason to trust.

The fix for the fourth only narrowed it. A node whose state is damaged now [keeps its log and its vote](bugs/bad-bit-and-lost-disk.md).

One alarm was mine. Two rounds lost their paused nodes to SIGHUP at the same instant, when the shell that had started the run in the
background exited: the kernel hangs up an orphaned process group that has a stopped member.

After the first four fixes, a run at fbcfae6 had no violation in 1,075,310 jobs under 1,123 faults. Its longest hold was 11.7 s, and 4.3 s
with every majority there. A second, at 4d1447a, had none in 1,083,900 jobs under 1,333 faults. The figures of separate machines are from edafcbe.
After a change to the size of Pebble's cache, six more rounds at 29dfec9 had no violation in 202,411 jobs under 250 faults (holds: 6.4 s and 3.9 s).

Power cuts, slow disks and full disks on separate machines found nothing new. One node exited when Pebble could not write its manifest,
and came back whole.

## Changes, moves and abandoned jobs

The first version changed no token, limit or node, and an outside check found the worst faults exactly there. Adding them raised three questions.

**When was a job charged?** A rule that a change binds needs that, and a job that waits, or whose client has gone, shows nothing for a minute.
The export has each charge's time, but from a node's clock. A receipt has the charge's place in its home's log. So a charge came after every
earlier one was sent, and before any later one was answered. Under load that bounds it closely with no clock, and it tightened `wrong_value` too.

**Which of two changes stands?** A try that timed out can arrive after the next change. So a visitor gets one limit for each dataset, and a `DELETE`
of tokens whose outcome is unknown excuses that user's later 401s. A replacement names its token and applies once, so it excuses nothing.

**Was an answer stored without its client?** Reading the job would compute it. But a replaced block is deleted only when no unfinished job pins it.
The test replaces the rows straight after the crash, and requires the old files to go before anybody reads those jobs.

The storm found one fault, once in 687,930 jobs under 974 faults: a node refused a new token as revoked, 160 ms after it was confirmed. Views of the
catalog share one index of tokens, so the view in service saw a token that was still being synced, and not among its user's. The index now has
versions. The figures in the docs are from the runs after that fix, at 0a23e62. Two worse faults came from trying near relatives of known ones by hand:

| Tried | Fault | Fix |
|---|---|---|
| "A revoked token spends through a cut-off node", with an operator's token | At the heal, in 4 tries of 4, the revoked operator was given a new token. A new user and an early unlock were committed too, though those replies said 401. | The catalog checks the actor when it decides. |
| "A proven rollback is forgotten", with three shards | Two histories were spliced, because their leaders had the same term. | [Terms are taken from the time.](proven-rollback.md#the-same-term-twice) |

The storm can find neither. Its operator is never revoked, and it rolls a machine back only while the peers are there, since otherwise the
promises do not hold.

## Does it have teeth?

The checker's tests doctor an honest record in 47 ways that must each break exactly the expected rules, and in 16 that must break none. Bugs were also planted in the product:

| Bug | Result |
|---|---|
| A hold is freed when its home does not answer | One minute of faults: 690 `released_uncharged`, 2 failed audits |
| A look-up says 404 when a shard cannot be asked | One minute: 1 `job_lost`. That is a thin margin; a named test checks it directly. |
| A node believes that its disk covers any mark | **Not caught,** and rightly: its peer still ignored the older boot, so it could not vote. With that defence removed too, the old-disk test failed at once. |
| Shards ignore revocations | Missed in 5,111 jobs. In 14,828, 7 `revoked_spent`. |
| Reuse ignores the data's version | One minute: 319 `wrong_value` |
| The home reminds no node of an unfinished job | The first crash after charges left a replaced block for good. |
| A change is confirmed without waiting for the shards | **Not caught** in 40 s under 14 faults, since shards follow within moments unless they are cut off. A named test cuts them off. |

## Not covered

Clock jumps and the loss of single messages are left to the simulation. Blocks have
a few rows, so a scan is short, and a node dies during one mostly because it was paused first. No job waits five minutes, so promise 5 is shown
by the named tests and by the waiting jobs that remain when the faults end.

## A second reading of the tests that moved from blocks to segments

A reader who had not changed them compared each with its earlier form. Three had become weaker, and are tightened.

| Test | What had slipped | Now |
|---|---|---|
| The storm's "corrupt blocks" | It flipped one file in 50. Among thousands of blocks that was many, and among some dozens of segments often none. | One file for certain, and one in 8 of the rest |
| `TestANodeThatMissedALoadIsNotHealthyWithoutItsBlocks` | It compared numbers of files, and replaced segments that were not yet deleted could stand in for absent ones. | It compares names. |
| `awaitDeletion`, before an answer is stranded | It watched only the first file. One bucket's manifest says nothing of the others. | It waits for all. |

`TestDataFromALaterReleaseStopsTheNodeAndIsLeftAlone` lost its two cases of blocks, since a new cluster has none. `blockstore` has its own test of that. The other changes are as strict as before.

## The traffic and the faults in 0.6.0

**Traffic** comes in bursts, from twelve analysts of very unequal activity, through random nodes, dead ones included.
Clients retry, hang up, send twice at once, cancel, read, reuse answers and misuse IDs. Jobs span a day to three years.
A steward loads and replaces days, and supplies budget only after 120 jobs have been turned away, so the newest blocks
stay nearly spent.

Four more analysts add a fifth to the jobs, and are given limits and have their tokens revoked and reissued. The moment
that a revocation, limit or reload is confirmed, every node is sent a job that it should affect. Every node is then sent
an older change, which would undo it. Three feeds append to one day at once.

**Faults** come up to three at a time, and are mostly aimed at the newest shard's leader, which is also the scheduler.

| Where | Faults |
|---|---|
| Processes | Kill, pause, graceful stop, and all killed at once |
| Network, through a proxy for each pair of nodes | One or two nodes cut off; a node that cannot hear, cannot send, or reaches only one other; delays with broken connections |
| Disks, one at a time | Emptied or an old copy; the machine reinstalled, or rolled back by seconds or by many faults; a file of the ledger, the catalog or the answers flipped, cut short or deleted; corrupt files of rows |
| Membership, with other faults during the move | A node added, drained and resumed, drained and removed, or replaced dead or alive |
| Between charges and their answers | The node is killed, or all are. The rows are replaced at once, and the clients never return. |
| The home of three-year jobs | Its votes are delayed, and it is killed, paused, cut off or robbed of its majority between the holds and the decision |

The test does not move clocks or lose single messages; the simulation does. A kill leaves unsynced writes in place, so
power cuts are left to [the second fault test](../docs/promises.md#all-features-together). While a shard moves, `minority_granted` counts
its old and new members together.
