"""With a vault that takes 4 s a call, no self-chosen ID ran while another shard was down.

A job on a sound shard must be answered, whether its ID is bound or not. In the control a call takes 1 s.
"""

# known: large

import hashlib
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, healthy, members, visits
from vault_steps import MinIO, attach

is_sound = True
url = MinIO().proxy(lambda *_: is_sound or time.sleep(1 if CONTROL else 4) or True)
cluster = Cluster(nodes=6, shards=2)
attach(cluster, url=url)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, cap={"rho": 10})
ann = cluster.user("ann")
away, home = (members(shard) for shard in healthy(cluster)["shards"])
DAY = (DAY_OF_SHARD_1, DAY_OF_SHARD_1)
assert cluster.decided_job(ann, "warm", COUNT, *DAY, home[0], rho=0.5)[0] == 200

time.sleep(2)
is_sound = False
for node in away[:2]:
    cluster.kill(node)
time.sleep(40)
binds = hashlib.sha256("\n".join([*DAY, COUNT]).encode()).hexdigest()[:16]
bound = cluster.decided_job(ann, "report-binds-" + binds, COUNT, *DAY, home[0], rho=0.5, wait=60)
assert bound[0] == 200, bound
code, own = cluster.decided_job(ann, "report", COUNT, *DAY, home[0], rho=0.5, wait=60, seconds=120)
verdict(code == 200, f"a bound ID is answered, and a self-chosen one gets {code} {own.get('reason', '')}")
