# Healing: spares, removals beside dead nodes, fewer replicas, and one word for a site

## The problem

A cluster healed only if it had more nodes than replicas, which the default layouts of three and five don't. Each dead machine then took three commands.
With two of five dead, the status still said that it could spare two, and `cluster remove` of the first waited for the second, for an hour.
After a power cut that killed one machine, somebody had to log in to each of the others. The arguments below were written before their code.

## A spare is a drained node that the cluster may put back

| Option | Verdict |
|---|---|
| Only advise a further active node | That heals already, and stays possible. But it holds rows and votes, so it must be as near and as large as the rest, and five hosts give `init` five replicas. |
| Lower the replicas when a node dies | Five to four gains no margin. Five to three does, but it weakens every later write, which is an operator's choice. |
| A new state of a node | Every list of states in the stores would need a new argument. |
| **A flag on a draining node** | Chosen. |

**Why it is safe.** The healer makes only moves that an operator could: `resume` of the spare, and marking a silent node lost or draining the spare again, in one
change of the catalog. No step deletes a copy or counts a vote. A Raft group swaps a voter only for a learner that has caught up, by a commit of its present majority.
A node drops a file or an answer only when all of its keepers have it. So a wrong verdict, as in a partition, costs copying and nothing else.
**The healer never removes a node.** A node that returns is active again, and the spare then stands down, once no active node is silent.

- Nothing moves while half of the nodes are silent. A spare that answers counts on both sides of that sum.
- If there are too few nodes for all the dead, as many are replaced as leaves `replicas` active ones. Before, six nodes with two dead replaced neither.
- A spare in the dead node's zone comes first. One in another zone may give that zone a majority, which the status warns of. Without it, that zone's loss would end the majority too.
- Nodes of release 0.5.0 would drop the flag, so no spare is taken before the upgrade has ended.

## Removing a dead node while another is dead

A removal demanded that every active node be up. That stood in for three facts, which are now checked by themselves if the node to remove is not ready either:

1. **Votes.** No replica on an answering node lists it as a member, and each group has a leader with a majority of voters that are ready and agree on the members.
   So its departure is committed everywhere. A dead node with an older list has an older log too, and could win no election with or without it.
2. **Rows.** Every ready node has fetched its share since the last change of nodes, and each live file is named by as many active nodes, in as many zones, as confirm a write. That check existed.
3. **Answers.** Each one on the ledger's list is on another running node. That is all that the removal of a dead node ever had.

A node that is ready keeps the old rule, since it can still hand over what it has, and can't finish that while a keeper is down. `cluster replace` therefore removes the dead first.

## Fewer replicas

1. **Votes.** A group sheds one surplus voter at a time, the least useful first, and only if the rest have a majority that has caught up. The step commits on a majority of the
   smaller group, which then has every earlier entry. Old voters that return can't form the old majority: that would take one that has the step, or one that was rolled back, which abstains.
2. **Rows and answers.** A node drops a copy only when all the keepers of the new layout have it. A write under either number is on a majority of that number, and of the smaller one.
3. **Dead nodes.** The change marks every active node that is not ready as lost. Otherwise three of five could be placed on two dead ones.
4. **Rules that count silent nodes against the number,** for a frozen group and for a restore, grow stricter as it falls.

Nodes of 0.5.0 only ever raise the number, so it falls only after the upgrade. It never falls below three. A request must say `may_lower`, so that a script which makes sure of three can't shrink five.

## One word for a site

`disk vouch` says that one machine was not put back from a snapshot. `--all` says so of every machine that waits at that moment, through one of them. Its risk is the same: a false word can spend a cap twice.

- It needs a node's credentials, whose holder could already speak as that node. No token would do, since a cluster without a majority can't know which are revoked.
- The word travels only in a call to a running process, and nothing stores or repeats it. So it can't reach a later boot, or come back with a snapshot. That replaces the file in `data_dir`.
- A node takes the word for all only while it abstains, and the command names each node that did.

## The margin

`survives` was a fact about the layout. It is now the least that any group or stripe has left: a group's ready voters beyond its majority, and a stripe's ready keepers beyond one.
A new field would have left every existing alert on the old one reading "two" with two dead, and on a healthy cluster the two agree. While data moves it can be too low, since copies in their old places don't count.

With a vault at 1 s a call, the status's reads of the ledger timed out, and every silent shard was said to have no majority. A node now says that only if it hears from no leader, and the status names the vault's delay.
Once reads took only one call to the vault, they no longer timed out at 1.2 s, and the test failed on a status that said nothing at all. So a delay of a second is now a warning by itself.

## What was tried

- On real processes under load, with every job answered and each day's spend checked: a spare that takes over, stands down and stays; two dead of five replaced; and five replicas lowered to three with two dead.
- One round of `test/together` with `stand_in`, `resize` and a kill: 2,509 jobs beside 68 erasures and some 700 loads broke no rule. The longest wait was 4.3 s, on a machine with a load of 70.
- The simulation moves shards between five replicas and three among its other faults. It doesn't run the healer, whose rule has a table of cases.
- `cluster replace` at first knew only the nodes in `RATION_URL`, all of which it may remove. It now adds the new ones.
- The word for one named machine was first taken only by a node that abstained. A node that has just started doesn't say so yet, and would have dropped it. So only `--all` has that rule.
