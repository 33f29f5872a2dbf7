"""Two shards that are never in touch each charged a request under the same ID, though both reached the vault.

Six of seven nodes hold two shards. Shard 0 has ann's index. She sends an ID for a day of shard 0 while all
nodes of shard 1 are down. Then those of shard 0 are killed, the others start, and she sends the ID for a
day of shard 1. No message can pass, but a new ID must still run there. The control lets the two be up
together.
"""

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, spend
from two_shards import set_up

cluster = Cluster(nodes=7, shards=2)
cluster.cli("vault", "attach", f"file://{TMP}/vault", "--dir", cluster.dir)
ann, index, other = set_up(cluster)

for node in [] if CONTROL else other:
    cluster.kill(node)
assert charged(spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])) == 1
for node in index:
    cluster.kill(node)
for node in [] if CONTROL else other:
    cluster.start(node)
new = cluster.decided_job(ann, "new", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5)
again = cluster.job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5)
for node in index:
    cluster.start(node)
healed = cluster.decided_job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5)
verdict(
    new[0] == 200 and again[0] in (409, 503) and healed[0] == 409,
    f"a new ID gets {new[0]}. The same ID for another day gets {again[0]}, and then {healed[0]}",
)
