"""A file of answers that was away across a restart is deleted unread if it is copied back.

The control moves it back.
"""

# known: racy
# known: slow

import shutil
import time
from typing import Any

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, folder, healthy, until, visits

NODES = range(3)
cluster = Cluster()
visits(cluster, cap={"rho": 1000})
ann = cluster.user("ann")
files = [folder(cluster, node) / "answers/0000000001.answers" for node in NODES]


def job(name: str, node: int = 0) -> tuple[int, Any]:
    return cluster.job(ann, name, COUNT, DAY, DAY, node, rho=0.1, wait=2)


def start() -> None:
    for node in NODES:
        cluster.start(node)
    assert until(lambda: job("new0")[0] == 200)


old = {f"old{i}": job(f"old{i}") for i in range(20)}
time.sleep(6)
healthy(cluster)
for node in NODES:
    cluster.kill(node)
for node in NODES:
    files[node].rename(TMP / f"away{node}")
start()
for i in range(6):
    job(f"new{i}")
time.sleep(6)
for node in NODES:
    (shutil.move if CONTROL else shutil.copyfile)(TMP / f"away{node}", files[node])
    for i in range(8 + 2 * node):
        job(f"new{i}", node)
    time.sleep(8)
for node in NODES:
    cluster.kill(node)
start()
time.sleep(5)
lost = sum(job(name) != reply for name, reply in old.items())
verdict(not lost, f"{lost} of the {len(old)} answers in the files that were put back are lost")
