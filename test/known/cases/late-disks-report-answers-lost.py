"""The status still says that answers are lost after their late disks are back.

Three nodes start without their disks of answers, and an analyst retries a job. Then the disks are mounted.
The control retries only after that.
"""

# known: racy

import time

from lab import CONTROL, Cluster, verdict
from steps import charged, folder, healthy, problems, spend, until, visits

LOST = "lost every copy"

cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
first = spend(cluster, ann, "job")
assert charged(first)
assert spend(cluster, ann, "job", node=1) == first  # which waits until it is stored
time.sleep(3)  # its seed is dropped


def restart_after_moving(source: str, target: str) -> None:
    for node in range(3):
        cluster.kill(node)
    for node in range(3):
        answers = folder(cluster, node) / "answers"
        answers.rename(answers.with_suffix(target))
        answers.with_suffix(source).mkdir(exist_ok=True)
        answers.with_suffix(source).rename(answers)
        cluster.start(node)


restart_after_moving(".mount-point", ".disk")
healthy(cluster)
if not CONTROL:
    until(lambda: spend(cluster, ann, "job", seconds=0) != first and LOST in problems(cluster))
restart_after_moving(".disk", ".mount-point")
assert spend(cluster, ann, "job") == first
right = until(lambda: not problems(cluster), 10) or LOST not in problems(cluster)
verdict(right, f"the retry gets its bytes, and the status says: {problems(cluster) or 'healthy'}")
