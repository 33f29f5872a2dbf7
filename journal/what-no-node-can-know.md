# Two losses that no node can repair

Both arguments compare two histories that leave every running node with the same disks, clocks and messages. A node acts on nothing else, so whatever
it may do in one history it may do in the other. Nodes have no store outside the cluster, and no operator vouches for anything.

## A shard that has lost most of its disks must stay frozen

A shard has n replicas, and m = ⌊n/2⌋ + 1 is a majority. Let L be the m or more nodes that lose their disks, S the rest of the cluster, and D a day of the shard
with unlocked budget left.

- **History A.** L is cut off from S. A job through a node of L asks for all of D's unlocked budget. L is a majority, so by promise 5 the job runs, and its answer goes
  to the analyst. Then L's machines are reinstalled, and the cut ends.
- **History B.** The same, but no job is sent.

S heard nothing during the cut, and L has forgotten, so the cluster is in the same state after both. If a new job on D can run in B, it can run in A, and spend
that budget twice, against promise 1. With the cut as long as D takes to unlock, that is its whole cap. So no job on D may run in B. Nor can a retry of A's job get its answer.

What this leaves open:

| Idea | Why it is not a fix |
|---|---|
| S saw no cut, so it knows that it has everything | The last charge needs only L, and its message to S may be lost as L fails. S can bound that time, but not the charge's days, and its size only by what could have been unlocked. |
| Wait for all n replicas before an answer | One node that is down would stop the shard, against promise 5. |
| Keep the last charges in the marks, or in memory | A reinstall takes those too. It would be more replicas on the same machines. |
| Ask the analysts for their receipts | One who keeps a receipt back gains the budget. |
| Count every loaded day as spent, and open the shard for new days | Safe for the caps, and gives none of the loaded days back. It is [a feature that was taken out](unreleased-work.md), and a new cluster takes new days as well. |

A log that is damaged where it had the only surviving copy of a charge is the same case.

The argument covers budget that L could have unlocked without S. That is the whole cap if the dataset unlocks at once, or if L was also a majority of the catalog, as it is with three nodes:
a steward could then have opened every day. Ration freezes more than that. Elsewhere, what was locked beyond any advance is provably unspent, and an answer that S holds, with its charge, could still be served.
Both need a way to restart the shard.

## Machines that are all reinstalled from their first folders must found a cluster

`ration init` writes each node's folder before any node has run. The operator keeps a copy, and a machine is installed from it.

- **History A.** The machines are installed at time s, found the cluster and spend a day's cap. At time t all are erased, and installed from the same copy.
- **History B.** The machines are first installed at time t.

At t every machine has the same bytes in both. In B they must found a cluster with no spend, or none could ever start. So they do in A, and a steward who loads the
day again gets a fresh cap.

This rests on a cluster starting from its folders alone. If an operator had to order each founding, a reinstall by itself would found nothing, and only a mistaken order would.
Otherwise, to tell A from B, something that survives must have been written after s. That is a machine, the operator's copy, or a service outside.

| Record | Covers | Leaves |
|---|---|---|
| The data, the marks, and `joined` in each node's own folder | Any first node that keeps one of them | The history above |
| An added node | The time from when it is in reach | The same |
| `founded` in the operator's copy, from `cluster add` or `renew` | Machines installed from that copy afterwards | Copies from before, and clusters where neither was run |
| A founding by a command, which marks that copy (not built) | The same, for every cluster | Copies from before. Clusters would no longer start as the manual has said since 0.1.0. |
| A time limit in the folder (not built) | Reinstalls after the limit | Those before it, and it refuses B if t is late |

Even a service outside could not stop a second `ration init` on new machines, whose steward loads the same rows. Across clusters a cap rests on the steward.

**Checked** by a second reader. Both arguments are sound under their assumptions, but were cited for more than they show. The paragraphs on locked budget and on an operator's order are new.
