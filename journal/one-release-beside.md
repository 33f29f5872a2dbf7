# A release runs only beside the one before it

**The problem.** Release 0.5.0 ran beside 0.3.0 and 0.4.0. About 40 places asked which was oldest, and the planner had a second way to price a job. Each was a path that no new cluster takes, and several bugs of 0.5.0 were in them.

**The choice.** A node speaks only the protocol of 0.5.0, so older nodes can't connect. A catalog that records an older release is raised to 5 at once, by its leader or by the first job, without asking any node.

| Option | Why not |
|---|---|
| Raise it once every node has reported, as in a rolling upgrade | With the gates gone, an old cluster with one dead node would answer nothing until that node was removed. |
| A new protocol, with the old one allowed only once the catalog has release 5 | A node with an empty disk has only the founding, so it could not join a cluster of 0.5.0. |
| No record, and no gates | The shards take their format from the catalog's release, so jobs would have fields that their logs don't yet allow. |

If three releases run at once by mistake, a node of 0.4.0 learns of the record through one of 0.5.0, and stops.

**What stays.** A gate that decides how a stored entry applies, or what a shard is told to log. The command of 0.4.0 is still recognised, since it misreads some dates. The old fingerprints and the price of day blocks stay, since old answers must stay free.

**A cost.** A catalog of 0.4.0 that has lost its majority can't be raised, so its cluster takes no new job under this release.

`UnmarshalVT` went at the same time. It was 22,900 generated lines for one caller, which reads a cursor and is not on a job's path, so nothing was timed.
