"""While an analyst's index has no majority, an ID that was answered is charged for another request.

Six nodes hold two shards. Shard 0 has ann's index and her first job. Two of its nodes are killed, and she
sends the same ID for a day of shard 1. The control kills no node, and gets 409.
"""

# known: racy

from lab import CONTROL, Cluster, verdict
from steps import DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, healthy, members, spend, visits

cluster = Cluster(nodes=6, shards=2)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0)
ann = cluster.user("ann")
index, other = (members(shard) for shard in healthy(cluster)["shards"])
assert not set(index) & set(other)
assert charged(spend(cluster, ann, "report", DAY_OF_SHARD_0, other[0])) == 1

if not CONTROL:
    for node in index[:2]:
        cluster.kill(node)
again = spend(cluster, ann, "report", DAY_OF_SHARD_1, other[0], seconds=20)
verdict(not charged(again), f"the same ID for another day gets {again[0]}, and is charged {charged(again):g}")
