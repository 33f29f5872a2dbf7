"""Under dpf-n, a job that arrives while one of its shards is away never unlocks that shard's days.

Six nodes hold two shards. Shard 1 loses its majority, and a job over both arrives at shard 0. When the
cluster is healthy again the job goes on waiting, although its arrival should have unlocked enough. The
control brings the nodes back before the job.
"""

# known: racy
# known: slow

import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, healthy, members, until, visits

cluster = Cluster(nodes=6, shards=2)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, unlock="paced")
cluster.cli("dataset", "policy", "visits", "--policy", "dpf-n", "--parameter", 10)
ann = cluster.user("ann")
home, other = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(home) & set(other)


def send() -> int:
    return cluster.job(ann, "wide", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_0, home[0], wait=3, rho=0.05)[0]


for node in other[:2]:
    cluster.kill(node)
if not CONTROL:
    assert until(lambda: send() == 202)
time.sleep(5)
for node in other[:2]:
    cluster.start(node)
healthy(cluster)

ran = until(lambda: send() == 200, 30)
first, last = (balance(cluster, day, home[0])["unlocked"] for day in (DAY_OF_SHARD_1, DAY_OF_SHARD_0))
verdict(
    ran,
    f"the job of rho 0.05 {'ran' if ran else 'still waits'}, and its days have {first} and {last} unlocked",
)
