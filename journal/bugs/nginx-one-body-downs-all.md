# One refused upload made nginx call every node dead

**Found by** a trial of the clients. Behind the manual's nginx, a 20 MB request without a valid token, twice a second, gave 502 to 97 of another analyst's 99 jobs. A load whose token expired did it too.

**Cause.** A node replies and hangs up without reading a body that it refuses. nginx counted that as a failure, tried each other node, and by default left out each that had failed once for 10 seconds.

**Fix.** The manual's configuration has `max_fails=0`.

**Test.** `TestTheManualsProxiesPassLoadsJobsAndExportsAndSkipAPausedNode`.

**Cost.** Each request whose turn falls on a paused node waits a second. The sender of the refused body may still get 502 in place of the node's reason.

**Passed over.** Reading such bodies to their end, which would let callers without a token use a node's bandwidth and connections.
