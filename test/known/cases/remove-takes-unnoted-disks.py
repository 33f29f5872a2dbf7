"""Removing nodes whose disks are late takes answers with no --lose, if the catalog has yet to note the disks.

The nodes that hold no replica are drained, and resumed while another is down, so that like new nodes they
have no disk on record. They take answers, and start again on empty folders before the catalog's leader
looks, as it does every ten seconds. They are drained and removed, and then get their disks back.
The control waits for that look before the disks go.
"""

# known: racy
# known: slow

import time
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, folder, healthy, members, until, visits

JOBS = 60

cluster = Cluster(nodes=18)
token = cluster.user("ann")
visits(cluster, cap={"rho": JOBS})
status = healthy(cluster)
voters = members(status["catalog"]) + members(status["shards"][0])
late = [node for node in range(len(cluster.nodes)) if node not in voters]
down = voters[-1]


def ask(job: int, node: int) -> tuple[int, Any]:
    return cluster.job(token, f"job{job}", COUNT, DAY, DAY, node, rho=1)


def remove(node: int) -> bool:
    done = cluster.cli("cluster", "remove", node + 1, "--wait", "15s", check=False)
    assert done.returncode == 0 or "--lose" in done.stderr, done.stderr
    return done.returncode == 0


for node in late:
    cluster.cli("cluster", "drain", node + 1)
healthy(cluster)
cluster.kill(down)  # or else any status would settle the cluster, and so record the disks
for node in late:
    cluster.cli("cluster", "resume", node + 1)
# The answers that one node stores in a row have the same keepers.
paid = [ask(job, late[job % len(late)]) for job in range(JOBS)]
assert all(code == 200 for code, _ in paid), paid
time.sleep(15 if CONTROL else 1)
for node in late:
    cluster.kill(node)
for node in late:
    folder(cluster, node).rename(folder(cluster, node).with_suffix(".disk"))
    cluster.start(node)
cluster.start(down)
healthy(cluster)

for node in late:
    cluster.cli("cluster", "drain", node + 1)
with ThreadPoolExecutor(len(late)) as pool:
    removed = sum(pool.map(remove, late))

for node in late:
    cluster.kill(node)
    data = folder(cluster, node)
    data.rename(data.with_suffix(".mount-point"))
    data.with_suffix(".disk").rename(data)
    cluster.start(node)
healthy(cluster)

lost = list(range(JOBS))


def all_are_back() -> bool:
    lost[:] = [job for job in lost if ask(job, voters[0]) != paid[job]]
    return not lost


until(all_are_back, 15)
verdict(
    not lost,
    f"{removed} of {len(late)} nodes were removed with no --lose, "
    f"and with every disk back {len(lost)} of {JOBS} paid answers are gone",
)
