"""A shard that loses two of its three disks stays frozen, although every node runs again.

The control loses one disk.
"""

# known: racy

import shutil

from lab import CONTROL, Cluster, verdict
from steps import folder, healthy, recovers, visits

cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
healthy(cluster)

lost = [0] if CONTROL else [0, 1]
for node in lost:
    cluster.kill(node)
    shutil.rmtree(folder(cluster, node))
for node in lost:
    cluster.start(node)
verdict(*recovers(cluster, ann, node=2))
