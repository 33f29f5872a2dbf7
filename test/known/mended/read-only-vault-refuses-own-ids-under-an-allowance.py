"""With the allowance `unlocked`, a vault that refused writes made every self-chosen ID wait for other shards.

The store is full or read-only: it answers reads, and refuses each write. One shard is down. A job on the
other shard must run on the allowance, whether its ID is bound or its analyst chose it.

In the control the store refuses reads too.
"""

# known: slow

import hashlib
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, healthy, members, visits
from vault_steps import MinIO, attach

is_sound = True
url = MinIO().proxy(lambda method, *_: is_sound or (method == "GET" and not CONTROL))
cluster = Cluster(nodes=6, shards=2)
attach(cluster, "unlocked", url)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, cap={"rho": 10})
ann = cluster.user("ann")
away, home = (members(shard) for shard in healthy(cluster)["shards"])
DAY = (DAY_OF_SHARD_1, DAY_OF_SHARD_1)
assert cluster.decided_job(ann, "warm", COUNT, *DAY, home[0], rho=0.5)[0] == 200

time.sleep(2)
is_sound = False
for node in away[:2]:
    cluster.kill(node)
time.sleep(10)
binds = hashlib.sha256("\n".join([*DAY, COUNT]).encode()).hexdigest()[:16]
bound = cluster.decided_job(ann, "report-binds-" + binds, COUNT, *DAY, home[0], rho=0.5)
assert bound[0] == 200, bound
code, own = cluster.decided_job(ann, "report", COUNT, *DAY, home[0], rho=0.5, seconds=60)
verdict(code == 200, f"a bound ID is answered, and a self-chosen one gets {code} {own.get('reason', '')}")
