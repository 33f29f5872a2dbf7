"""While the vault was silent and a shard was down, an analyst's retry of an answered job got 429.

Five analysts each send 30 new self-chosen IDs to a sound shard over five seconds.
In the control they are bound.
"""

# known: large

import signal
import threading
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, healthy, members, visits
from two_shards import bound
from vault_steps import MinIO, attach

store, DAY = MinIO(), (DAY_OF_SHARD_1, DAY_OF_SHARD_1)
cluster = Cluster(nodes=6, shards=2)
attach(cluster, url=store.url)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, cap={"rho": 1000})
users = [cluster.user(f"u{n}") for n in range(5)]
away, home = (members(shard) for shard in healthy(cluster)["shards"])


def job(token, name, wait=0):
    return cluster.job(token, name, COUNT, *DAY, home[0], wait=wait, rho=0.01)


assert job(users[0], "old", 10)[0] == 200
time.sleep(2)
store.process.send_signal(signal.SIGSTOP)
time.sleep(7)
for node in away[:2]:
    cluster.kill(node)
time.sleep(5)
for n in range(150):
    name = bound(f"new{n}", *DAY) if CONTROL else f"new{n}"
    threading.Thread(target=job, args=(users[n % 5], name), daemon=True).start()
    time.sleep(0.03)
code, reply = job(users[0], "old")
verdict(code == 200, f"the retry of an answered job gets {code} {reply.get('reason', '')}")
