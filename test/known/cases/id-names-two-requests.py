"""Two shards that are never in touch each charge a request under the same ID.

Six of seven nodes hold two shards. Shard 0 has ann's index. She sends an ID for a day of shard 0 while all
nodes of shard 1 are down. Then those of shard 0 are killed, the others start, and she sends the ID for a
day of shard 1. Both jobs must run, and no message can pass. The control lets the two be up together.
"""

# known: racy

import time

from lab import CONTROL, Cluster, verdict
from steps import DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, spend
from two_shards import set_up

cluster = Cluster(nodes=7, shards=2)
ann, index, other = set_up(cluster)

for node in [] if CONTROL else other:
    cluster.kill(node)
assert charged(spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])) == 1
time.sleep(1)
for node in index:
    cluster.kill(node)
for node in [] if CONTROL else other:
    cluster.start(node)
again = spend(cluster, ann, "report", DAY_OF_SHARD_1, other[0], seconds=20)
verdict(not charged(again), f"the same ID for another day gets {again[0]}, and is charged {charged(again):g}")
