"""One flipped bit in a node's log, with another node's disk lost, freezes a shard of three.

The control flips no bit.
"""

# known: racy

import shutil

from lab import CONTROL, Cluster, verdict
from steps import folder, healthy, recovers, visits

cluster = Cluster()
visits(cluster)
ann = cluster.user("ann")
healthy(cluster)

cluster.kill(0)
cluster.kill(1)
shutil.rmtree(folder(cluster, 0))
if not CONTROL:
    log = min((folder(cluster, 1) / "replica/current/log").glob("*.log"))
    content = bytearray(log.read_bytes())
    content[100] ^= 1
    log.write_bytes(content)
cluster.start(0)
cluster.start(1)
verdict(*recovers(cluster, ann, node=2))
