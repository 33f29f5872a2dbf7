# Copies of jobs, and nodes that return

## The problem

On 30 nodes that shared four full cores, cutting off a zone took the rate from 66 jobs a second to about 25, and it stayed there. The client had four connections open for each job.
It copied a job to another node after 700 ms, if the first had served *this client* nothing for 500 ms, and each copy did the same. That was meant to tell a lost node from a busy one.
But with many nodes or long jobs, every node looks lost: 50 jobs a second on 200 nodes give each one a job every four seconds. So every cohort job that took over 700 ms was sent again and again.

## Telling a lost node from one at work

| Option | Verdict |
|---|---|
| Interim replies (102) from the node that has the job | Not built. They need no connection, but some proxies take one for the final reply. |
| **Ask the node's `/readyz`,** once for all jobs that wait for it | Kept. It is asked 200 ms before a copy is due. |
| Believe any 200 from it | A node that is cut off from its peers still answers clients. So it says `in_touch` only if no peer has fallen silent to it for ten seconds. |
| Say so if *most* peers answer | A healthy node pings all of a lost zone, and may know few others. |

In a fault no node says `in_touch`, and the old rule applies. So copies also have a budget: a quarter of the requests of the last three seconds, plus ten. A lost zone of three needs a third for about a second, which that covers.
Retries after a reply have no budget. Each waits in a node's queue, costs no planning, and uses the same connection.

In a test with a false clock, an 8 s job is now sent once, and 200 stalled jobs get under 100 copies. On 20 nodes and five busy cores, neither the old client nor the new one collapsed, and one run of each showed no gain:
their slowest jobs took 2.2 and 3.6 s at the cut, and 4.8 and 6.0 s at the return. The Python client already doubles its wait for each copy, and is unchanged.

## A return

After a zone's return, one shard's lead moved three times in four seconds, each time to the best node that had been well for 1.5 s. It also moved once more just after each election, while the backlog was still there.
A leader that is merely not the preferred one now stays until its group has been calm for ten seconds. I did not measure that by itself.

A restarted node counts as slow until it has built its slabs. On three one-core nodes with 50 million rows, the slowest job after a restart went from 1.9 s to 0.3, in one run each of the same trace.

## When all nodes reach only one

On five nodes with no vault, 40% of jobs took over 2 s. The ledger's messages take detours, but a node could not store an answer on a majority, so each job waited until its lease moved to the one node that could.
A write that has run out of nodes now goes through one that has taken it. That is a new request, which an older node refuses, where it would have ignored a new field and counted as the other node.
Then 4 of 561 jobs took over 2 s, and the slowest 2.2 s.
