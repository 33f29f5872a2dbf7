"""A job that fits doesn't run while every copy of its day is down, although its shard has a majority.

The dataset's stated size is too large for copies on the shard's nodes.
Of seven nodes, the three that hold one bucket are killed. The job waits uncharged, and is told why.
The case sees it run by itself once a copy is back. The control leaves one copy up.
"""

# known: racy

from lab import CONTROL, Cluster, verdict
from steps import DAY, balance, charged, kill_copies_of_a_bucket, spend, until, visits

cluster = Cluster(nodes=7)
visits(cluster, "2023-01-01", DAY, size={"patients": 1000, "rows": 200_000_000})
ann = cluster.user("ann")
day = "2023-01-01"
down, up = kill_copies_of_a_bucket(cluster, spared=int(CONTROL))
code, job = spend(cluster, ann, "count", day, up, seconds=15)
if code == 200:
    verdict(True, "the job ran")
assert (code, job["reason"]["code"]) == (202, "data_unavailable")
assert not float(balance(cluster, day, up)["spent"])
cluster.start(down[0])
assert until(lambda: charged(cluster.http("GET", "/v1/jobs/count", ann, node=up)))
verdict(False, "the job waited until a copy of its day was back")
