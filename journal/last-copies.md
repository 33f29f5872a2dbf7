# Removing a node without taking the last copy

## The problem

Replace every node, and cut the old ones off while they hand their answers over. Every `cluster remove` succeeded, the status was
healthy, and 39% to 59% of 10,000 answers were gone. The check asked each draining node what it had left, and took no reply for nothing left.

Blocks never had this fault, because the catalog lists them and the active nodes count what they lack. Nothing lists the answers.

## Options

Only the last was built.

| Option | Why not |
|---|---|
| Refuse to remove any silent node | Replacing one dead machine is the commonest case, and is safe. An order that is always needed is always given. |
| Walk the ledger, and look for every answer | Exact, but 11 million look-ups a year of history for each removal, and a frozen shard would forbid it. |
| Count the silent nodes, and refuse at a write's majority | Three nodes that died a month apart would block for ever. A disk that was emptied meanwhile would not count. |
| **Count the failures since the answers last settled** | Chosen. |

An answer is confirmed on a majority of the replica count, and a copy is dropped only when all keepers have theirs. So fewer failures than
that majority cannot take every copy. When all other nodes then report nothing missing and nothing surplus, every answer is back on all
of its keepers, and the catalog records that with each node's disk. A failure is a silent node, a node on another disk, or one that was
removed by order. The last matters: without it, the third of three silent nodes could be removed freely after the first two.

Asking for the status makes the record. With only the catalog leader's check every 10 seconds, an operator who empties one disk after another,
waiting for health in between, would have had two failures on the count.

**Zones.** A write reaches two zones if there are three, so a whole zone may be silent. My first rule looked at today's zones. It would have
passed the very case above when nodes without zones are replaced by nodes in three. Each node now carries a flag for having served with
fewer than three zones since the last record.

**The order says what it loses.** `--lose answers,blocks,replicas` accepts only the risks that it names, so one meant for answers cannot
also take a shard's majority. Each problem in the status carries what it puts at stake. That also freed removals from a frozen shard,
which used to block all of them.

## When is something lost?

Three emptied disks of nine very likely held every copy of some stripe, but that stripe may be empty. Raising an alarm for it would have left the
cluster unhealthy after a reload that mended everything. So an answer is reported only when a read finds that every node denies it, and the report is in
the catalog, to outlast restarts. An acknowledgement covers the answers charged before it, or each retry by an analyst would raise it again.

A block is lost when all nodes deny it in two searches running. One search can ask the receiver of a hand-over too early and the giver too late.
Nodes used to learn of a lost day only when a scan failed, which is after a charge. Now holders that return must show their blocks before those
count as reachable, and a node that is asked for a stray block searches for it too.

## What the test needed

With 2,000 answers behind slow links, the test of mixes passed on the faulty release: the ledger's snapshots took as long as the answers, so
the cut never fell between them. It now keeps the new nodes from taking answers until the cut, and asks one of them for the removal,
since the command tries the old nodes first and outlasted the cut there.
