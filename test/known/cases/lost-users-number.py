"""A user who is added after an unnoticed rollback gets the jobs of one whom the catalog lost.

Five nodes have three replicas. One of the catalog's is down, and a second is copied. Then bob is added, and
runs a job. The copy is restored and meets the node that was down, and eve is added. She gets bob's number,
and the shard, which was never rolled back, has his job under it. The control doesn't restore the copy.
"""

# known: racy

import time

from lab import CONTROL, Cluster, verdict
from steps import DAY, copy_machine, healthy, restore_machine, visits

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

reply, deadline = 0, time.time() + 60
while reply not in (200, 404) and time.time() < deadline:
    time.sleep(0.5)
    reply, _ = cluster.http("GET", "/v1/jobs/private", eve, node=away)
assert reply in (200, 404), reply
verdict(reply == 404, f"eve has sent no job, and a read of bob's gets {reply}")
