"""With no vault, a catalog that loses two of its three disks takes no change again, not even a revocation.

Every node runs again, and has a copy of the catalog. The control loses one disk.
"""

import shutil

from lab import CONTROL, Cluster, verdict
from steps import folder, healthy, problems, until

cluster = Cluster()
cluster.user("ann")
healthy(cluster)

lost = [0] if CONTROL else [0, 1]
for node in lost:
    cluster.kill(node)
for node in lost:
    shutil.rmtree(folder(cluster, node))
    cluster.start(node)


def revoked() -> bool:
    return cluster.http("DELETE", "/v1/users/ann/tokens", node=2)[0] == 200


verdict(until(revoked, 15), f"ann was to be revoked, and the status says: {problems(cluster, 2)}")
