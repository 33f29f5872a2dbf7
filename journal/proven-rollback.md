# A rollback that is proven afterwards

## The problem

Restore one machine of three while the leader is down, and the other two elect a leader that lacks the last charges. Nothing can
prevent that, short of refusing to run without every node. But the old leader then returns with those charges, and it used to drop
them and report health. It had not even recorded them as committed: a commit index was saved only with the next entry, so its last
charge looked like any unfinished proposal. A leader now saves it within a tick when nothing else is being written.

## Finding it

A follower compares the index and term in each append with its own committed entries. That needs no new message. The alternative,
asking each new leader to confirm the follower's last commit, would add a round trip to every election for a case that should never
happen. It was not built.

Two cases escape. One is a log that has been trimmed past the fork, so that the replica is sent a snapshot. The other is two histories
whose leaders were elected in the same term at the same index, which Raft's names for entries cannot tell apart. The first needs a running
hash of the log in the snapshots and the appends. The second is closed below.

## The same term twice

The second case was taken for rare, and is the usual one. A machine is stopped to be copied, so each group that it led holds an election
in both histories, from the same term and at the same entry. With three nodes and three shards, one shard or more was hit in each of five
tries on real processes. Raft spliced the two logs. A shard forgot a charge and reported nothing, another forgot the *later* history's charge,
and once the returning node panicked on half of a change of members, which left two shards and the catalog without a majority.

A running hash would only have detected that. It is simpler to keep terms from meeting: a candidate that has won its pre-vote stands in a
later term of its own choosing. Two choices were tried on the same scenario.

| The term is | Result |
|---|---|
| A count of elections, and 20 random bits | No splice. But the returning node had the higher term in about half of the groups, and displaced the live history. When that group was the catalog, both of the other nodes stopped serving. It was never committed. |
| **The time in microseconds, plus up to 65,536** | Every charge that the returning node could prove came back, and no node stopped serving but the one with a forked catalog. A wrong clock loses only that order. |

The price is a 16-digit term in the status, and a metric that counts elections by itself.

## The last 50 ms

A leader that died within a tick of a release still had the entry without its commit index, and dropped it on its return, although
its memory of marks exposed the rolled-back node in the same second. A follower's last entry was always in that state.

| Option | Verdict |
|---|---|
| Sync the commit index before the reply | A second sync on every job's path. Not built. |
| Keep every overwritten entry | Each ordinary crash of a leader would charge unanswered jobs and call a steward. Not built. |
| Keep them after any exposed rollback | A restored machine that is caught at its start has harmed nothing, and must heal by itself. Not built. |
| **Keep them if the exposed node had run, and reached a later term than the entries'** | Chosen. |

Only the exposed node knows whether it ran, so it confesses its groups' terms to its neighbours before it sets its data aside. A replica
whose log ends in an earlier term saves that end as a *doubt*, since the confession is not repeated, and compares appends with it as it
does with committed entries. On any divergence it now applies its whole log before it keeps the state. The new leader's append can beat
the confession, so an append that would overwrite entries waits until every other voter has shown a trusted mark, or for a second.

On real processes, with both holders killed straight after the reply, the charge was lost in 3 runs of 3 before, and in none of 12 after.

Still open: the rolled-back node is down, or was exposed earlier by another witness, when the holder of the entry meets the new leader.
That is now [reported](bugs/rollback-loss-unreported.md).

## What the replica does

My first plan was to retire it and let the leader invite a new one. That freezes the group: the returning node also exposes the
machine that was rolled back, which sets its own data aside, and one voter of three is left. So the replica keeps its ID, term and vote,
leaves its store aside, and starts again from a snapshot. Until that arrives it votes only for a log that reaches the entry which
contradicted it, and so has all that the histories share.

I also expected the returning node always to be the one that diverges. In the first test it had handed over before it stopped, had the
longer log, and won the next election, so the node that had stayed up kept its state. The code is the same for both sides.

## Putting the charges back

The kept state's charge log is compared with the leader's, and what is missing is logged again, with the job's record. A charge is
known by all its fields but its time. The entry says how far the comparison went and `apply` checks the rest, so repeats are harmless.

A block stops at its cap, because every other line of the ledger relies on that, and the charge log keeps the full cost for the audit.
A block that would be clamped while it has a hold waits, since the hold's refund would open it again.

The report needs no state in the ledger. The kept store is deleted only after a steward's acknowledgement, so it is itself the durable
record, and a restart finds it again.

## The catalog

Its lost changes survive in the nodes' copies, which spread them again. The group's next change would then have taken the same version
number, and been ignored by every copy while its command reported success. Now a leader proposes whatever its own copy has beyond the
group, and copies compare an entry's ID before they exchange anything.

## A forked copy of the catalog

That comparison had a hole. A leader vouched for its node's copy without checking that the copy was of its own history. When the node with the
forked copy was the preferred leader, the sound nodes saw a recent peer that disagreed with them, and each condemned itself.

Not vouching would have left the others without word for as long as that node led. So the forked node heals: it sets its copy aside and starts
again within the same process, since every part has acted on the old copy. Only a leader's word, at first or second hand, shows a fork. A follower's
replica may itself be the stale side, and copy and replica would then replace each other in turn. An age read from the disk no longer counts as recent,
because a clock that had gone back made it zero.

Lost revocations are made again. Other changes are only reported: a load made again could bury a newer one, and a user or a dataset would get another number.

## Wrong clocks

Terms follow the clock, so a machine resumed with a clock 60 s behind, or a term that a clock had once put in the future, let the lost history displace the live one.

| Option | Result |
|---|---|
| Votes name the candidate's last committed entry, and of two histories the longer wins | It needs no clock, and passed a test of its own. But it let a returning node with 20 entries displace a live history of 3 with every clock right, and two tests failed. The two cases look the same to a voter. It was never committed. |
| **Take the latest clock among the voters, and count eras in a term's top bits** | A resumed machine is not a majority, and a term from the future starts a new era at the right time. Checked as functions, and not with wrong clocks on real machines. |
