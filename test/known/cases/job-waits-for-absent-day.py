"""A job that fits doesn't run while every copy of its day is down, although its shard has a majority.

The dataset's stated size is too large for copies on the shard's nodes.
Of seven nodes, the three that hold one bucket are killed. The job waits uncharged, and is told why.
The case sees it run by itself once a copy is back. The control leaves one copy up.
"""

# known: racy

from collections import defaultdict

from lab import CONTROL, Cluster, verdict
from steps import DAY, balance, charged, folder, healthy, members, spend, until, visits

cluster = Cluster(nodes=7)
visits(cluster, "2023-01-01", DAY, size={"patients": 1000, "rows": 200_000_000})
ann = cluster.user("ann")
shard = set(members(healthy(cluster)["shards"][0]))

holders = defaultdict(set)
for node in range(7):
    for segment in folder(cluster, node).glob("blocks/*.segment"):
        holders[segment.name].add(node)
nodes = next(nodes for nodes in holders.values() if len(nodes) == 3 and len(shard - nodes) >= 2)
day, up = "2023-01-01", min(shard - nodes)

down = sorted(nodes)[1:] if CONTROL else sorted(nodes)
for node in down:
    cluster.kill(node)
assert until(
    lambda: sum(not n["up"] for n in cluster.http("GET", "/v1/status", node=up)[1]["nodes"]) == len(down)
)
code, job = spend(cluster, ann, "count", day, up, seconds=15)
if code == 200:
    verdict(True, "the job ran")
assert (code, job["reason"]["code"]) == (202, "data_unavailable")
assert not float(balance(cluster, day, up)["spent"])
cluster.start(down[0])
assert until(lambda: charged(cluster.http("GET", "/v1/jobs/count", ann, node=up)))
verdict(False, "the job waited until a copy of its day was back")
