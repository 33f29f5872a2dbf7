# A node that was cut off gave its status to a revoked token for good

**Found by** a tester of access.

**Cause.** Such a node can't tell itself from the last survivor of an outage, whose operator needs its status. So it checked the token against a copy of the catalog of any age.

**Fix.** It refuses every token for its status, metrics and `whoami` once it has had no word from the catalog for a minute, and has reached under half of the catalog's nodes in that time, unless a shard confirms the token.
Since 0.7.0 that holds for dry runs too, which it had served for good.
The operator of a last survivor uses `ration status --config`, which proves the node's own key on its port for peers.

**What is left.** The first minute, also after a restart. Closing it would take one of two things: no status for any token during a brief outage, or a minute's wait for each revocation while any node is silent. Neither was built.

**Cost.** Prometheus gets nothing from such a node. After a minute, `NodeDown` or `ClusterDown` takes the place of its other alerts.

**Tests.** `TestANodeCountsAsCutOffOnlyWithoutHalfOfTheGroup`. The known case `cut-off-node-serves-a-revoked-operator` fails unless the refusal comes and the command works.
