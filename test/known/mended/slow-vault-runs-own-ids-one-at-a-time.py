"""Over a vault that takes 4 s a call, while another shard is down, a node ran one self-chosen ID in 16 s.

Sixty jobs that fit a sound shard are sent to one node at once, and again after each 503. Most waited for
five minutes, since only one call at a time tried a vault whose check timed out. In the control the IDs are
bound.
"""

# known: large

import threading
import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, healthy, members, until, visits
from two_shards import bound
from vault_steps import MinIO, attach

is_sound, DAY, JOBS = True, (DAY_OF_SHARD_1, DAY_OF_SHARD_1), 60
url = MinIO().proxy(lambda *_: is_sound or time.sleep(4) or True)
cluster = Cluster(nodes=6, shards=2)
attach(cluster, url=url)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, cap={"rho": 1000})
users = [cluster.user(f"u{n}") for n in range(6)]
away, home = (members(shard) for shard in healthy(cluster)["shards"])
assert cluster.decided_job(users[0], "warm", COUNT, *DAY, home[0], rho=0.01)[0] == 200
time.sleep(2)
is_sound = False
for node in away[:2]:
    cluster.kill(node)
time.sleep(20)
took, said, began = [], {}, time.time()


def ask(n):
    name = bound(f"job{n}", *DAY) if CONTROL else f"job{n}"
    while (reply := cluster.job(users[n % 6], name, COUNT, *DAY, home[0], wait=30, rho=0.01))[0] != 200:
        said[n] = reply[0], (reply[1] or {}).get("reason", {}).get("code")
        time.sleep(1)
    said.pop(n, None)
    took.append(round(time.time() - began))


for n in range(JOBS):
    threading.Thread(target=ask, args=(n,), daemon=True).start()
until(lambda: len(took) == JOBS, 305)
verdict(
    len(took) == JOBS,
    f"{len(took)} of {JOBS} jobs were answered, after {took} s. The others get {set(said.values())}",
)
