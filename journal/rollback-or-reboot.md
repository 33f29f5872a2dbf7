# A rollback or a reboot

## The problem

A machine that is restored from a snapshot has forgotten entries and votes, and its disks cannot say so. With a peer that missed those entries it is
a majority, and [sells a cap again](bugs/rollback-spends-cap-twice.md). Promise 1 wants it to wait for the peer that knows. Promise 5 wants it to vote.

## Decisions

**A mark in the machine's memory tells a restart from a boot.** Each mark is also written to a file in `/dev/shm`, before the write is acknowledged.

| At a start, that mark is | The node |
|---|---|
| covered by the log, and of its last boot | has forgotten nothing, and votes at once |
| not covered | was restored, and sets its data aside |
| missing, or older than a run of the node elsewhere | cannot tell: its replicas are *unconfirmed* |

The kernel's boot ID would miss a disk that is restored without a boot. A file's inode and change time come back with a snapshot of the volume. Docker's
default profile closes the kernel's keyring. The file is named by the mark file's path and the disk, since copies of one cluster share every ID. A start that finds over 512 deletes those
that nobody has locked and whose mark files are gone. That a replica is unconfirmed is saved in the log, so a restart during the wait proves nothing, and a restart after it does not wait again.

**An unconfirmed replica compares logs, and not marks.** The first plan was only to wait for enough peers' challenges. But a peer that has the entry
need not remember the mark: a follower hears it every half second, and a leader saves it with its next write. And of five, three can elect a leader
while the one that knows is up. So the replica asks for each voter's term and last entry, as a recovering replica does in Viewstamped Replication. It backs
a candidate or a leader only if at least half of the voters, without itself, are no further on. Every majority that it was in has one of those. It is confirmed once
that holds for its own log. The voters are the newest that any peer shows, or it would wait for members that left while it was down.

At first any node's answer counted, which [left two holes](bugs/restored-machine-does-not-wait.md).

**The wait has no end but an operator's word.** Until 0.4.0 it ended after four minutes, to keep promise 5. That sold a cap twice whenever the peer was away for longer.
A cap that is passed can't be undone and a wait can, so promise 1 now comes first. The argument is the one above: an unconfirmed replica backs only logs that its peers or the vault have shown to be complete, and no clock enters that test.

The word is `ration disk vouch`, or `never_rolled_back` for every boot. It must not outlive its boot, or a snapshot would bring it back and vouch for itself. So it is a file that only a running node takes,
and one that is there at the start is deleted unread. What follows from it is saved in the record of that boot, which the next boot replaces.

| Option that lost | Why |
|---|---|
| A longer wait | Any absence can be longer. |
| The word through the API | Its token and its log need the catalog, which may be the group that waits. |
| Trust a node that was stopped in good order | A snapshot is often taken just then. |
| Trust a peer that stayed up and saw the third node down throughout | It sees the same if it was cut off while the other two served. |
| Take a dead node's vote away at once, so that the other two vouch for each other | Safe, but the group then stops if that node returns and another dies before it has its vote back. That breaks promise 5 with no boot at all. |

## What it costs

| Event | Before | Now |
|---|---|---|
| A process restarts | No wait | No wait |
| Machines boot and every replica is up, or one boots and four of five are up | No wait | One more round trip, and a write for each group |
| Any other boot that its group needs for a majority | No wait | No service from that group until a peer returns or an operator vouches |
| A write to the log | Two syncs | Two syncs, and 24 bytes written to memory |

The third row also holds for a container that gets a new `/dev/shm`, for the first start of this release, and for every start on macOS. It costs
promise 2 as well: a hold whose home is waiting stays in doubt, although a majority of the home's processes run, for as long as the wait lasts.

A trial that upgraded two nodes of three from 0.2.0 met that wait, where the changelog had promised only a partition. The changelog was mended, and the wait stays.
Data that an earlier release wrote last cannot be excused: a snapshot from just before an upgrade is the likeliest one to be restored, and it looks the same. Nor does it help that the mark file
was written since the boot, because the restored machine runs its old binary first.

## Beyond the wait, no fix is possible

**Model.** A shard has replicas A, B and C, and a day has a cap of 1. What a node does follows from its stored state, its clock, its random draws and the messages that it gets.
A rollback replaces all that a machine stores with what it stored earlier, and boots it. Any node may be down, and any link cut, for any time. To schedule a job is to charge it and release its answer.

**Claim.** No protocol keeps both promise 1 and promise 5 if one machine can be rolled back.

**Proof.** Take a run up to a time t₀ at which the cap is unlocked and unspent, and no job waits. At t₀ all three machines lose power, and what is in flight is lost. Let b and c be
what B and C then store. Every other node is cut off from the three for good, and t₁ is t₀ plus an hour. The run goes on in two ways.

1. *A reboot.* A never returns. At t₁, B boots with b and C with c, and a client sends them job 2, which costs 1. They are a majority and the job fits, so
   by promise 5 they answer it at some time t₂, about five minutes later at most.
2. *A rollback.* A and B boot at once. Another client sends them job 1, which costs 1. By promise 5 they answer it well before t₁. Then both lose power, what is in flight is lost, and B is rolled back
   to b. At t₁, B and C boot, and the first client sends them job 2. A and the other client stay silent until after t₂.

From t₁ to t₂, B and C start from the same states in both runs, at the same time, and hear only each other and the same client. With the same draws they take the same
steps, by induction on those steps. The first run answers job 2 whatever the draws, so the second does too. It has then released 2 under a cap of 1, against promise 1. ∎

With 2f + 1 replicas, let A and C each be f of them. The proof needs A to be silent only from t₁ to t₂, so a protocol is safe against an absence only if it would wait that long in the first run, which
promise 5 bounds at five minutes. Ration gives up promise 5 there. The two runs also have the same status, so no report can tell them apart until A is heard.

The proof fails if a machine has a store that no rollback reaches, such as a TPM's counter. Ration assumes no such hardware, and a virtual TPM is in the snapshot.

## What else is left

The proof leaves out all that happens once A is heard again, such as
[a loss that is not reported](bugs/rollback-loss-unreported.md).

A snapshot that includes the machine's memory brings the mark back too. The node then sees a pause, or a restart, and only a peer that is up can expose it. The same holds for a disk that ran on another machine,
and is restored on the first to just the state in which it left. This is a choice, and not forced by the proof: every restart, and every broken connection, would have to wait as a boot does.

**Checked** by a second reader, who found the proof and the counting of voters sound, and added the two gaps at the head of this section.

## With the machine's memory

That choice is forced after all, if a group is to fail over in less time than a restore takes.

**Claim.** Let B and C answer a job within a time *F* of A falling silent. Then a snapshot of B with its memory can spend the cap twice, if A is silent for *F*.

**Proof.** At t₀ the cap is unspent, and b is all of B's state, memory and clock included. The run goes on in two ways.

1. *A pause.* At t₀, A dies and B's machine is paused. It resumes at t₁. A client then sends job 2 to B and C, which answer by t₁ + *F*.
2. *A rollback.* From t₀ to t₁, all that is sent to or from C is lost. A and B answer job 1. Then A dies, and at t₁ B resumes from b. The client sends job 2.

From t₁ on, B has the state b in both runs, and C has heard nothing since t₀ in both. So they answer job 2 in the second run too. ∎

To be safe they would have to wait for A after every pause of B that is long enough for a restore. So this proves only that safety here and quick failover after a pause exclude each other. Ration takes the failover after a pause of the process, and since 0.5.0 [waits after one of the machine](lost-time.md).

**A rule that was weighed and not built:** wait for an operator whenever a group has had no majority in touch for as long as a restore takes. A hypervisor resumes a snapshot in about a second, which is
no longer than a process takes to restart. So with one node of three dead, every restart of another would stop the group until somebody came. Two plain kills would then break promise 5, on machines that are never rolled back.
A vault closes this case at no such cost.

**No report is possible either,** if A never returns. If it does return, its disk has job 1 as a last entry that it may not have saved as committed. That disk is the same in a third run, in which the entry never reached B and nobody was answered.
So a report in the second run would also follow ordinary crashes. That part holds only while a reply waits for one round of syncs: [a second round](bugs/rollback-loss-unreported.md) would tell the two apart, at a cost to every job.

**Checked** by a second reader.
