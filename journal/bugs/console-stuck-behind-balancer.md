# The console never gave a price behind a balancer

**Found by** a trial of the clients. One node of three was cut off, behind the manual's nginx or HAProxy, and Run stayed disabled.

**Cause.** A price takes three requests, and all were repeated when one failed. The proxy took three nodes in turn, so the list of waiting jobs always fell on the same one.

**Fix.** That read is repeated once after a 503, which reaches the next node. In a real outage its failure shows one try later.

**Test.** `TestOutages/prices-behind-a-balancer-with-a-node-cut-off`.

**Still open.** The last retester of the clients cut off two neighbours of six, and Run failed for 40 s in one of two runs: both reads can fall on such nodes. More tries would only move the limit, and were not built.
`TestOutages/known-no-price-behind-a-balancer-with-two-nodes-cut-off` shows it, and is expected to fail.
