"""A user who is added after an unnoticed rollback bears the spend of one whom the catalog lost.

Five nodes have three replicas. One of the catalog's is down, and a second is copied. Then bob is added, and
runs a job. The copy is restored and meets the node that was down, and eve is added. She gets bob's number,
and the shard, which was never rolled back, has his charge under it. The control doesn't restore the copy.
"""

# known: racy

from typing import Any

from lab import CONTROL, Cluster, verdict
from steps import DAY, copy_machine, healthy, restore_machine, until, visits

cluster = Cluster(nodes=5)
visits(cluster)
status = healthy(cluster)
shard = [node - 1 for node in status["shards"][0]["wanted"]]
restored, away = (node - 1 for node in status["catalog"]["wanted"] if node - 1 not in shard)

cluster.kill(away)
cluster.kill(restored)
copy_machine(cluster, restored)
cluster.start(restored)
job = {"sql": "SELECT COUNT(*) FROM visits", "from": DAY, "to": DAY, "rho": 1}
assert cluster.http("PUT", "/v1/jobs/private?wait=20", cluster.user("bob"), job, shard[0])[0] == 200

for node in [restored, *shard]:
    cluster.kill(node)
if not CONTROL:
    restore_machine(cluster, restored)
cluster.start(restored)
cluster.start(away)
eve = cluster.user("eve")
for node in shard:
    cluster.start(node)


def balance() -> Any:
    code, reply = cluster.http("GET", f"/v1/datasets/visits/budget?from={DAY}&to={DAY}", eve, node=away)
    return code == 200 and reply["blocks"][0]


spent = until(balance)["mine"]
verdict(not float(spent), f"eve has sent no job, and {spent} counts against her limit")
