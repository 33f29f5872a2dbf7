# One seed, one input, one scan

## The problem

A charge fixes a seed, so that any node can compute its answer again. That is safe only if every computation has the same input, and three ways were found in
which it did not, or in which a job could never end.

| Hole | Harm |
|---|---|
| A charge pinned the catalog's version *number*. After a rollback one number can name two loads. | One draw of noise on two sets of rows, whose difference is exact |
| A charge did not pin the plan, and a later release could plan the same text otherwise | The same |
| Each retry through another node scanned again | An analyst could average the scan's time, though a charge pays for one |
| An answer that had lost every copy was still offered for reuse | The question could never be answered again |

## What was chosen

**Pin contents.** A charge holds a hash of the loads and a hash of the plan, and a node that has anything else refuses to compute. Pinning a number and
proving that numbers never repeat was the other way. It rests on the catalog never forking, which is the very fault.

**Lease the seed.** The leader gives it to one node at a time, and everybody else waits for the stored answer. The lease is the leader's memory and not a log
entry, which would be a third command for each job. A new leader therefore waits one lease's time before it hands anything out. A fault can still cause
a second scan, but an analyst cannot. The price is that a retry through another node waits for the answer to be stored.

**Read before reuse.** The leader has a node read the old answer before it logs a reuse. Checking afterwards would be quicker, but the job's state is then
final, and it has no answer. If the read fails, the job is charged and its answer replaces the lost one.

**A charge whose rows are lost** can never be finished, and used to keep the cluster unhealthy for good. A steward can now abandon it. The spend stays,
because nobody can prove that no answer left.

**A cancellation binds an unknown ID.** It used to get 404 while its job was still on its way, and the job was then charged. An outside check later found
that one which reached only some shards gave 410 and then 404, and it is now finished when the ID is next read (`a580a75`).

## How it is checked

The simulation used to mirror the pipeline's calls by hand, and the mirror lacked these paths. It now runs the ledger's real client, with twin loads under one
number, unreadable answers and abandonment. A pin by number and an unread reuse are planted bugs, each of which is caught within 25 seeds. A forgotten cancellation took 2,713.

## The lease in 0.6.0

From its charge until its answer is stored, a job is **unfinished**, and is **leased** to one node. Only that node has the seed, because a
second scan needs [a much longer delay](../docs/privacy.md#why-a-delay-is-worth-its-price). A retry through another node waits for the stored answer, and
the home asks the leaseholder to store it at once. A client that outwaits the computation gets 503 with the code
`finishing`.

If the home hears nothing for 2 seconds, it asks the leaseholder, and then leases the job to other nodes in turn. So a
charged job is finished even if its client and its node are gone. Every node computes the same bytes, because replaced
rows are kept while a charge pins them, and answers use only arithmetic that is the same on every processor.

A long queue is charged as soon as it fits, and is then computed at the nodes' pace. Each node is leased 24 such jobs at
a time, plus as many as it has finished in the last half second or so.
