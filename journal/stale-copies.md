# Whose word a request needs

A node cannot tell its own copy of the catalog from a stale one. Each handler used to decide whether to care, and most did not.

Now a route names its witness, and the default is the strictest.

| Witness | For |
|---|---|
| The catalog's majority, by a barrier | Changes, loads, the key for patients' IDs, policies, users and the whole list of datasets |
| That, or else every shard of the days | A dataset, budgets, usage, and the refusal of a day as not loaded |
| That, or else any one shard | Exports, receipts, holds, stranded jobs and anybody else's own name, which need only a valid token |
| Nobody | Jobs, whose shards check the token; an operator's own name; status, metrics and profiles |

The shards will do because a load is confirmed only once its days' shards have logged it, and a revocation once all have. A barrier for
everything was simpler, but a cluster that has lost its catalog for good could then no longer show a budget or export its ledger. Frozen
shards need not answer.

**Cost.** These requests wait for one Raft write. A node shares one barrier among them, at most every 20 ms. Users, policies and `dataset list` need
the catalog's majority, and a dataset cannot be shown while a shard lacks its majority too. Jobs that run pay nothing.

A first version asked a witness for the list of holds even when it was empty, which hid from the operator which shards were away.

## When a node refuses a revoked token, as of 0.6.0

The node alone checks the token for dry runs, the nodes' URLs, the status, metrics, and an operator's or a
monitor's `whoami`:

| The node | When it refuses a revoked token |
|---|---|
| Can be reached from the node that took the command | Before the command returns, and that is on its disk |
| Can reach only other nodes | After about a second for each node that the news passes through |
| Was down or paused | It asks its peers for up to 3 seconds before it answers. |
| Was restarted on an old `data_dir` | It is not ready until it has caught up with its mark. |
| Has a disk that hangs | After 30 seconds it is not ready, and serves metrics as a node that is cut off does. |
| Is cut off from every node that knows | After a minute it refuses every token for the status, metrics and `whoami`, unless it reaches half of the catalog's nodes or a shard's majority. It serves the rest until it reconnects. |

A node cannot tell the last case from a catalog that is down, and jobs must run without the catalog. If you prefer such
a node to refuse every token, set `catalog_stale_after`.
