"""Removing nodes whose disks are late a second time takes answers with no --lose.

The nodes that hold no replica begin on their mount points, go over to their disks, and take answers. They
start on those mount points again, are drained and removed, and then get their disks back. The control empties
the mount points in between, as the manual says.
"""

# known: racy
# known: slow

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


def ask(job: int, node: int) -> tuple[int, Any]:
    return cluster.job(token, f"job{job}", COUNT, DAY, DAY, node, rho=1)


def remove(node: int) -> bool:
    done = cluster.cli("cluster", "remove", node + 1, "--wait", "15s", check=False)
    assert done.returncode == 0 or "--lose" in done.stderr, done.stderr
    return done.returncode == 0


def swap(leave: str, take: str) -> None:
    """Restarts the nodes with their data folders put aside, and on earlier ones if there are any."""
    for node in late:
        cluster.kill(node)
    for node in late:
        data = folder(cluster, node)
        data.rename(data.with_suffix(leave))
        if data.with_suffix(take).exists():
            data.with_suffix(take).rename(data)
        cluster.start(node)
    healthy(cluster)


swap(".deleted" if CONTROL else ".mount-point", ".disk")
# The answers that one node stores in a row have the same keepers.
paid = [ask(job, late[job % len(late)]) for job in range(JOBS)]
assert all(code == 200 for code, _ in paid), paid
healthy(cluster)
swap(".disk", ".mount-point")

for node in late:
    cluster.cli("cluster", "drain", node + 1)
with ThreadPoolExecutor(len(late)) as pool:
    removed = sum(pool.map(remove, late))

swap(".mount-point", ".disk")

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
