"""The list of an analyst's jobs left out a paid one, though the vault was in reach.

Six nodes hold two shards. Shard 0, which has ann's index, loses its majority, and she pays for a job on
shard 1. Shard 1 then loses its majority, and shard 0 gets its own back. In the control the index is up
when she pays. The ID is bound, as a client's is.
"""

import hashlib
from typing import Any

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, healthy, members, spend, until, visits

cluster = Cluster(nodes=6, shards=2)
cluster.cli("vault", "attach", f"file://{TMP}/vault", "--dir", cluster.dir)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0)
ann = cluster.user("ann")
index, home = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(index) & set(home)
away = [] if CONTROL else index[:2]
for node in away:
    cluster.kill(node)
text = f"{DAY_OF_SHARD_1}\n{DAY_OF_SHARD_1}\n{COUNT}"
paid = "paid-binds-" + hashlib.sha256(text.encode()).hexdigest()[:16]
assert charged(spend(cluster, ann, paid, DAY_OF_SHARD_1, home[0])) == 1
for node in home[:2]:
    cluster.kill(node)
for node in away:
    cluster.start(node)


def listing() -> Any:
    code, reply = cluster.http("GET", "/v1/jobs", ann, node=index[2])
    return code == 200 and reply


page = until(listing)
verdict(any(job["id"] == paid for job in page["jobs"]), f"ann has paid for a job, and her list is {page}")
