# A shard's restart lost every job if their one node was away

**Found by** a tester of the operator's tools.

**How it showed.** The node that had restarted a shard was killed a second later, with its disk whole. The status called the shard frozen, so the operator repeated the command. That began from nothing and exited 0, and the node deleted the only copy of the jobs when it returned. One command did the same while a draining survivor was paused. With five replicas, it copied a stale survivor while a better one was paused.

**Cause.** If no node reported a replica, the command asked only that the nodes on which the shard is placed had answered. Neither a draining survivor nor a restart's first node need be among them. It also asked the nodes twice, and chose the survivor from replies that it had not checked.

**Fix.** A restart needs every node that is not removed to be ready, as the catalog's does. It takes the survivor from those same replies. So each replica that exists is considered.

A narrower rule would wait only for the members that a survivor names. But a survivor that is behind may not know of the node that has got furthest.

A reader of that fix saw that a starting node could list no replica, and then find itself ready. Its report now says so only if it was ready before the listing too. That race was not reproduced, and has no test.

**Cost.** One dead machine keeps a frozen shard from being restarted until it is replaced or removed.

**Limits.** A restarted shard is on one disk for its first moments, as its survivor was. While that node is down the status still calls the shard frozen, and it resumes when the node is back.

**Tests.** `TestARestartWaitsForASilentSurvivor`, and `TestARestartDoesWithoutARemovedSurvivor` for the way out.
