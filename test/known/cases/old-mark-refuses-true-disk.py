"""A mark file that 0.2.0 left under a mount point makes a node set its sound ledger aside.

Three nodes have `mark_file` on a disk of its own, and start before that is mounted. The mount points hold
marks of other logs, from the 0.2.0 cluster in test/upgrade. The nodes are then restarted with the
disks in place. The control has bare mount points.
"""

# known: slow

import re
import zipfile

from lab import CONTROL, SRC, TMP, Cluster, verdict
from steps import charged, folder, healthy, problems, spend, until, visits

NODES = range(3)
cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
paid = spend(cluster, ann, "paid")
assert charged(paid) == 1
healthy(cluster)

for node in NODES:
    cluster.kill(node)
    config, point = folder(cluster, node, "config"), folder(cluster, node, "marks")
    (TMP / f"disk{node}").mkdir()
    for mark in config.glob("mark*"):
        mark.rename(TMP / f"disk{node}" / mark.name)
    settings = config / "node.yaml"
    settings.write_text(re.sub("mark_file:.*", f"mark_file: {point}/mark", settings.read_text()))
    point.mkdir(parents=True)
    if not CONTROL:
        with zipfile.ZipFile(SRC / "test/upgrade/testdata/0.2.0-with-public-test-keys.zip") as archive:
            (point / "mark").write_bytes(archive.read(f"config/node{node + 1}/mark"))


def set_aside() -> int:
    return sum((folder(cluster, node) / "replica/set-aside").exists() for node in NODES)


for node in NODES:
    cluster.start(node)
until(lambda: set_aside() == len(NODES), 40)
for node in NODES:
    cluster.kill(node)
    folder(cluster, node, "marks").rename(TMP / f"hidden{node}")
    (TMP / f"disk{node}").rename(folder(cluster, node, "marks"))
for node in NODES:
    cluster.start(node)
retry = spend(cluster, ann, "paid", seconds=20)
verdict(
    not set_aside() and retry == paid,
    f"{set_aside()} nodes set their ledger aside, a retry gets {retry[0]}, and the status says: "
    + (problems(cluster) or "healthy"),
)
