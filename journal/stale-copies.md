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
