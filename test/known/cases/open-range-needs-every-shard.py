"""A new job gets 503 while a shard is away that has none of its days, because its range is left open.

Promise 5. The job reads from a day up to the newest load, which are all shard 0's. Only shard 1 could say
that it is no retry from before some load, and paying once comes first (journal/intents.md). The control
gives the range.
"""

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, healthy, members, until, visits

cluster = Cluster(nodes=6, shards=2)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0)
ann = cluster.user("ann")
home, other = (members(shard) for shard in healthy(cluster)["shards"])
for node in other[:2]:
    cluster.kill(node)
body = {"sql": f"{COUNT} WHERE visit_date >= '{DAY_OF_SHARD_0}'", "rho": 1}
if CONTROL:
    body |= {"from": DAY_OF_SHARD_0, "to": DAY_OF_SHARD_0}
runs = until(lambda: cluster.http("PUT", "/v1/jobs/new?wait=5", ann, body, home[0])[0] == 200, 10)
verdict(runs, f"a job that needs only shard 0 {'runs' if runs else 'is not answered'}")
