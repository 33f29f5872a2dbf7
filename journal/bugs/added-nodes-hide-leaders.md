# A restarted node could not find a shard that was wanted only on new nodes

**Found by:** The check of a record of requests against the promises.

**How it showed:** Three nodes were added and not yet installed, and the old ones were restarted in turn. Jobs got `no_majority` for good, though
every shard had a leader.

**Cause:** A node asked only the nodes where a group is wanted. A group stays on its old nodes until those have joined.

**Fix:** A search that has lasted half a second asks every node, and then once a second.

**Test:** `TestRouterFindsALeaderWhereTheGroupIsNoLongerWanted` in `internal/cluster/replica/core`.

**Cost:** While a shard has no leader, each node asks each other once a second.
