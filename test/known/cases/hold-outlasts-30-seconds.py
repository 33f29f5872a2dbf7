"""A hold stays for over 30 seconds on a sound shard, while its job's home has no majority.

Six nodes hold two shards. The followers of shard 0 are paused, and its leader is at once sent a job over
both. Shard 1 logs the hold, and the home can decide nothing. The control ends the pause after the reply.
"""

# known: racy
# known: slow

import signal

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, balance, until
from two_shards import set_up

cluster = Cluster(nodes=6, shards=2)
ann, home, other = set_up(cluster)
assert cluster.decided_job(ann, "warm", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_0, home[0], rho=0.25)[0] == 200


def held() -> float:
    return float(balance(cluster, DAY_OF_SHARD_1, other[0])["held"])


assert until(lambda: not held())
for node in home[1:]:
    cluster.signal(node, signal.SIGSTOP)
cluster.job(ann, "wide", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_0, home[0], wait=1, rho=0.75)
assert held(), "the leader stepped down before it asked for the hold"
if CONTROL:
    for node in home[1:]:
        cluster.signal(node, signal.SIGCONT)
verdict(
    until(lambda: not held(), 35), f"rho {held():g} is held on the sound shard at the end of a wait of 35 s"
)
