# Placing replicas, and knowing when a node can go

**Placement is stored, not derived.** A hash of the node list needs no state, but 205 replicas hashed onto 200 nodes leave about a third of
the nodes with none and some with four or more (Poisson with mean 1; calculated, not built). So each change of nodes carries a placement made from
the previous one: fill gaps, then make the single best move until none gains, zones first. Leaders are evened out along chains of hand-overs,
since single hand-overs get stuck when the busy and the idle node share no group.

| Nodes, groups × replicas | A node's share | Moved by adding a node | By then draining one |
|---|---|---|---|
| 3, 41 × 3 | 41 | 30 | 31 |
| 5, 41 × 3 | 25 | 20 | 21 |
| 200, 41 × 5 | 1 or 2 | 1 | 2 |

My first test demanded that any two nodes differ by one replica at most, and failed with zones. With 13 nodes in 3 zones and 3 replicas
that is impossible: each zone holds one of every group, whatever its size. With 41 nodes in 4 zones it is possible, but needs a chain of moves
across zones, and single moves stop at 4 to 6 each. I left that, and the test allows two between zones.

**"Healthy" is a safety check.** Rolling restarts and `cluster remove` both go by it. The first version believed each group's leader. A test
that empties one node after another, waiting for health in between, lost two groups for good within a second: node 1 came back empty and ready,
its leader had not yet noticed and still listed it as a voter without lag, and the test emptied node 2. The replicas were right to freeze. Now a member
counts only if its own node reports it as a voter in the leader's term (commit `5cc7798`). Likewise a node's count of missing blocks counts only if it was
made after the last change of nodes, since it reads 0 until the node has looked.

That was still too trusting. On two cores, a test replaced a dead node, saw health, killed the leader, and the catalog had no majority for two
minutes. By my reading of the logs, the leader had left the joint configuration and its followers, who learn of a commit with the next heartbeat, still needed the
dead node's vote. Now every member must report the same members as its leader.

**Replacing a dead node** is the catalog leader's job, because the verdict needs that majority anyway. It asks for each node's report and doesn't go by
the transport's liveness, so that a node which answers but has a failed disk is replaced too. A new leader starts its clock afresh. Nothing moves while
half the nodes are silent: in a partition, copying everything onto one side would fill its disks for nothing.

**A drill.** 60 million visits, 4 nodes, 7 shards of 3, the standard mix at 200 jobs/s for 45 s, on a busy 32-core machine. Each node was restarted
in turn (160 to 240 ms to stop), a fifth was added (healthy in 4 s), and one was drained and removed (1 s). All 9,078 jobs were answered, and the answers and
each block's spend checked. The slowest job during the changes took 64 ms. The slowest of the run, 119 ms, came 20 s after them.

**More replicas** needed almost no new code: a placement with longer lists moves like any other, and the stores derive their keepers from the
number. One thing does not follow by itself. The [count that guards removals](last-copies.md) takes each answer to be on a majority of the replica
count, and an answer from before the change is on a majority of the old count. With the new number, two silent nodes of a cluster just raised from 3 to 5
could be removed with the only copies. So the count keeps the old number until the answers have settled. Lowering is refused: it would drop copies, and nobody has needed it.

**A removed node** first kept a working certificate, with a line in the manual telling operators to erase it. A note is no fix, since that certificate can ask
for exact results, so the transport now shuts removed nodes out. The refusal is also how such a node learns to stop. Calls *to* a removed node fail with the
same error, and my first wiring would have retired any healthy node that happened to poll one. It now checks which end its own catalog calls removed.

**A refusal from an old list.** `remove` sometimes said that a draining node was in service. A node that refuses a change passes a barrier first, to
show that it isn't cut off. But it then returned the refusal that it had made *before* the barrier brought it up to date. It now judges again if the list
has changed. So does a command that finds nothing to change, which had not been checked at all.
