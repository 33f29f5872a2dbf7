"""As slow-vault-lets-an-id-pay-twice.py, but the store is fast, and only the node that takes the second
request has lost its way to it. The job's home and every other node reach the vault. In the control that
node does too.
"""

import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, folder, healthy, members, spend, visits
from vault_steps import MinIO, attach

ok = True
m = MinIO()
m.proxy(lambda *_: ok)
url = m.url
cluster = Cluster(nodes=7, shards=2)
attach(cluster, "unlocked", url)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, cap={"rho": 10})
ann = cluster.user("ann")
index, other = (members(shard) for shard in healthy(cluster)["shards"])

for node in other:
    cluster.kill(node)
assert charged(spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])) == 1
for node in index:
    cluster.kill(node)
for node in other:
    cluster.start(node)
new = cluster.decided_job(ann, "new", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5, wait=30)
assert new[0] == 200, new

other = other[::-1]
f = folder(cluster, other[0], "config") / "vault.yaml"
f.write_text(f.read_text().replace(str(PORT + 90), str(PORT + 91)))
time.sleep(5)
ok = CONTROL
time.sleep(14)
again = cluster.job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5, wait=30)
metrics = cluster.http("GET", "/metrics", node=other[0])[1]
outage = [line for line in str(metrics).splitlines() if line.startswith("ration_vault_outage_seconds")]
ok = True
for node in index:
    cluster.start(node)
first = spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])
second = cluster.decided_job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5)
verdict(
    again[0] in (409, 503) and second[0] == 409,
    f"the same ID for another day gets {again[0]} ({outage})."
    f" Afterwards its requests have paid {charged(first)} and {charged(second)}",
)
