"""With no vault, a catalog that loses two of its three disks takes no new day, even once it is restarted.

Its shard is on other nodes. The control loses one disk.
"""

import re
import shutil
import subprocess

from lab import BIN, CONTROL, Cluster, verdict, write
from steps import folder, healthy, members, until, visits

cluster = Cluster(nodes=6)
visits(cluster)
lost = members(healthy(cluster)["catalog"])[: 1 if CONTROL else 2]
for node in lost:
    cluster.kill(node)
for node in lost:
    shutil.rmtree(folder(cluster, node))
    for mark in folder(cluster, node, "config").glob("mark*"):
        mark.unlink()
    cluster.start(node)


def on_first_node(*words: str) -> str:
    command = [BIN, *words, "--config", str(folder(cluster, 0, "config"))]
    return subprocess.run(command, capture_output=True, text=True).stdout


if not CONTROL:
    assert until(lambda: on_first_node("cluster", "restart-catalog", "--yes"), 120)
    cluster.admin = re.findall(r"RATION_TOKEN=(\S+)", until(lambda: on_first_node("user", "recover"), 120))[0]
rows = write("later.csv", "patient_id,visit_date,age\n1,2026-01-02,30\n")
load = cluster.cli("load", "visits", rows, "--from", "2026-01-02", "--to", "2026-01-02", check=False)
verdict(load.returncode == 0, f"a load of a new day says: {load.stderr.strip()}")
