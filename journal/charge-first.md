# Charging before the noise

## The problem

In release 0.1 a node scanned, drew noise and evaluated the analyst's expressions, and then offered the finished answer to the ledger.
An outside check broke that in an hour. With `CASE WHEN COUNT(*) > 0 THEN <slow> END` and a cost that could never fit, the free refusal
took 294 to 543 ms if one row was there, and 7 to 13 ms if not. Our own timing test had only ever timed paid jobs.

The same order had three more costs. Every answer's bytes went through one Raft leader, refused jobs were scanned for nothing, and a job
that waited answered from rows that had since been replaced.

## Release at once, or store first

Once the charge comes first, the answer does not exist when the ledger commits, and a retry must still get the same bytes. We built both
ways of ensuring that.

- **Store first** (commit `64439bb`). The node stores the answer on a majority, the home logs its hash, and then the node replies. The
  first hash to be logged wins, so two computations need not agree.
- **Release at once** (commit `990fb15`, kept). The node replies as soon as it has the answer, and stores it behind. Until then any node
  must be able to compute the same bytes.

Three nodes on 16 cores of a 32-core AMD EPYC virtual machine, 60 million visits, the standard mix with new seeds. The two ran in turn.
The host was short of processors in the first two rounds, so compare within a round. Times are in ms.

| | Store first | Release at once |
|---|---|---|
| A lone week, median | 10.3, 7.5, 6.9 | 5.6, 4.9, 4.1 |
| Three years alone, median | 20.2, 14.4, 14.3 | 15.2, 12.6, 9.9 |
| 2,000 jobs/s: median | 61.5, 44.5, 16.7 | 26.3, 12.1, 5.4 |
| 2,000 jobs/s: p99 | 139, 91.8, 47.3 | 75.8, 36.3, 26.3 |
| Jobs/s answered of 5,400 offered | 1,813, 2,707, 3,521 | 2,646, 3,250, 3,409 |

Storing first adds a sync and a commit to every job's path, and about doubles the wait that matters most. It costs no throughput on a
quiet host. We kept the faster one, and paid for it in three ways.

**The bytes must not depend on the processor.** We expected this to be theory. It was not: with the code as it stood, 2 of 114 recorded
queries gave other bytes on emulated Arm, whose compiler fuses products with sums. None differed on x86 with fused instructions off or on,
but `math.Exp` picks its code by processor there too. That is worse than a changed retry, since `FLOOR(LN(age))` decides a row's group,
and one draw on two groupings shows their exact difference. Reading the Arm listing also turned up `f-f != 0` as a test for infinity,
which a fused product can make true for a finite number. So package `portable` has the few functions that answers use, a test reads the
Arm compiler's listing for any fused instruction or varying call, and 114 recorded answers pin the bytes. They now agree on Arm.

**Later releases must keep the bytes.** A charge pins the sampler's number. A change to an answer's layout takes a new number and keeps
the old behaviour for charges that were made before it. Storing first would not have needed that.

**Replaced blocks must outlive their charges.** They are kept, and repaired, until every possible home says that no unfinished job pins
them. A timer did this before. The price is that a home without a majority keeps old rows on disk. And if every copy of a pinned block is
lost in the moments before its answer is stored, that job stays paid and unanswered, where storing first could have drawn again.

A cluster with no vault has since [gone back to storing first](bugs/answered-job-is-abandoned.md).

## Smaller decisions

**No early scan.** The design allowed a node to scan while the home decides. We left it out: it needs a rule for discarding scans of the
wrong version, and gives free work to jobs that are refused. The old path also scanned and committed in turn, so nothing was lost: a lone
week took 3.6, 4.0 and 4.3 ms before, and 4.2, 3.9 and 4.2 ms after. Overlapping them could save about 3 ms of a three-year job's 9.

**The home picks the data version.** We began by keeping the old scheme, in which the node names the version that it scanned and every shard
can call it stale. Once nothing is scanned beforehand that is needless. The home logs every load of every day, and pins the newest in the
entry that charges. The stale status and the loop of rescans went, and so did the fault in which reuse missed a reload on another shard.

**Policy moved out of `apply`, and came back as a race.** If the leader judges fairness on applied state, a burst of a hundred jobs is judged
on one balance, and all of them take the same unlocked budget. So the book's advice counts what the leader has proposed. Our first version
of that could be abused: a retry or a reuse is also a proposal, so repeating one large paid job would keep everybody else waiting, free.
Checking each job for that costs three reads on the hot leader. The leader now checks its proposals only when some claim does not fit.

**The seal no longer covers the answer,** which does not exist yet. It covers the data version, the noise and a random nonce, which also stops
an auditor from guessing a small answer. Both verifiers require all receipts under one seal to show one answer. We lose one thing: somebody
with the signing key can sign a second answer for a charge, and is caught only if the true one is shown too. A second log of salted hashes
would close that, at about 180 MB more for a verifier of 11 million jobs, and would bind only nodes that we already trust.

**A record is written once.** An unfinished job stays in memory until its hash arrives or a checkpoint comes, so most records reach Pebble
a single time, and without their seed.

## Whether it closed the leak

`bench/timing` now times seven kinds of unpaid reply with an expression that costs about 4 ms more when one row is present. Release 0.1.0
fails six of them within 300 rounds, at z from 10.1 to 12.8; only cancelling was clean. The new path passes all seven at 2,000 rounds, with |z|
at most 1.5. The test is blunter than we hoped, at 0.5 to 1 ms, because the slow query is also slow to plan.

## What it cost

Beside `6258616`, in turn, on the same machine, with the new admission:

| | Before | After |
|---|---|---|
| Jobs/s answered of 5,400 offered | 3,658, 3,544, 3,431 | 4,137, 3,519, 3,703 |
| 2,500 jobs/s: p99, ms | 34.9, 45.6, 34.7 | 39.6, 33.6, 31.6 |
| 2,500 jobs/s: the nodes' processor time, s | 63.8, 61.8, 63.2 | 64.5, 69.2, 66.5 |

The ledger alone, with no rows to scan, did lose. Each job now has a second command, a second goroutine and a write to the answer store, and an
overload queues where it used to be refused. Offered 35,000 jobs a second it answers 11,100 to 11,900, against 20,400 to 24,600 before. Four
tries at that are in the entry on admission, and none found the cause. Next we would keep answers smaller than their key in the record itself.

`bench/upgrade` took four clusters of 3 to 7 nodes from 0.1.0 to this path under load, a node at a time. Every retry was identical and every charge
was counted once. The slowest job took 4 to 16 s, as its client kept meeting the side without a majority.
