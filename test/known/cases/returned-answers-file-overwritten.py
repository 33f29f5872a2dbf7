"""A file of answers that was away across a restart is partly overwritten if it is copied back.

The node runs meanwhile, and has a new file of that name open. The control gives the copy an unused name.
"""

# known: racy
# known: slow

import shutil
import time
from typing import Any

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, folder, until, visits

cluster = Cluster(nodes=1, replicas=1)
visits(cluster, cap={"rho": 1000})
ann = cluster.user("ann")
file = folder(cluster, 0) / "answers/0000000001.answers"


def job(name: str) -> tuple[int, Any]:
    return cluster.job(ann, name, COUNT, DAY, DAY, rho=0.1, wait=1)


def store(name: str) -> None:
    assert until(lambda: job(name)[0] == 200)
    time.sleep(2)


old = {f"old{i}": job(f"old{i}") for i in range(4)}
time.sleep(4)
cluster.kill(0)
file.rename(TMP / "away")
cluster.start(0)
store("before")
shutil.copyfile(TMP / "away", file.with_stem("0000000009") if CONTROL else file)
store("after")
cluster.kill(0)
cluster.start(0)
store("last")
lost = sum(job(name) != reply for name, reply in old.items())
verdict(not lost, f"{lost} of the {len(old)} answers in the file that was put back are lost")
