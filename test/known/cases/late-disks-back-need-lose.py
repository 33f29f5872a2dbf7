"""Late disks that went back by themselves can leave their nodes removable only with --lose.

Of six nodes, two of the catalog's and one of the shard's start before their disks, while jobs run.
The disks are mounted, the cluster turns healthy, and one of the three is drained and removed.
It is tried up to six times. The control sends no jobs meanwhile. It needs root, for bind mounts.
"""

# known: racy
# known: slow

import itertools
import subprocess
import threading
import time

from lab import CONTROL, TMP, Cluster, verdict
from steps import COUNT, DAY, folder, healthy, members, visits

mounted, running = set(), True


def mount(node: int) -> None:
    subprocess.run(["mount", "--bind", TMP / f"disk{node}", folder(cluster, node)], check=True)
    mounted.add(node)


def unmount(node: int) -> None:
    subprocess.run(["umount", "-l", folder(cluster, node)], check=True)
    mounted.remove(node)


def ask(cluster: Cluster, ann: str, node: int) -> None:
    for job in itertools.takewhile(lambda _: running, itertools.count()):
        cluster.job(ann, f"job-{node}-{job}", COUNT, DAY, DAY, node, wait=1, rho=0.001)
        time.sleep(0.03)


for attempt in range(1, 7):
    cluster = Cluster(nodes=6, name=f"cluster{attempt}")
    visits(cluster, cap={"rho": 1000})
    ann, status = cluster.user("ann"), healthy(cluster)
    late = [members(status["shards"][0])[1], *members(status["catalog"])[1:]]
    try:
        for node in late:
            cluster.kill(node)
        for node in late:
            folder(cluster, node).rename(TMP / f"disk{node}")
            folder(cluster, node).mkdir()
            cluster.start(node)
        running = not CONTROL
        askers = [threading.Thread(target=ask, args=(cluster, ann, node), daemon=True) for node in range(6)]
        for asker in askers:
            asker.start()
        time.sleep(6)
        for node in late:
            mount(node)
        healthy(cluster)
        running = False
        for asker in askers:
            asker.join()
        cluster.cli("cluster", "drain", late[0] + 1)
        healthy(cluster)
        removal = cluster.cli("cluster", "remove", late[0] + 1, "--wait", "15s", check=False)
    finally:
        cluster.stop()
        for node in list(mounted):
            unmount(node)
    if removal.returncode:
        verdict(False, f"try {attempt}: healthy, every disk is back, and: " + removal.stderr.splitlines()[-1])
    for node in late:
        (TMP / f"disk{node}").rename(TMP / f"used{attempt}-{node}")
    time.sleep(1)
verdict(True, "six removals went through")
