"""With an allowance, one self-chosen ID pays for two requests though the vault is never in an outage.

As mended/id-names-two-requests-beside-a-vault.py, but the vault has the allowance `unlocked`, and while the
second request is sent its store takes 1.1 s a call. That is no outage (1 s of failures, or 3 of silence),
and the first request's intent is in the vault.

Cause: declare in internal/ledger/client/intents.go gives the write and the listing 2 s together
(briefPatience). With an allowance, any error then counts as "no other home", whether or not the vault is in
an outage.

In the control the store is not slowed.
"""

import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, charged, healthy, members, spend, visits
from vault_steps import MinIO, attach

delay = 0.0
url = MinIO().proxy(lambda *_: time.sleep(delay) or True)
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

delay = 0 if CONTROL else 1.1
again = cluster.job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5, wait=30)
metrics = cluster.http("GET", "/metrics", node=other[0])[1]
outage = [line for line in str(metrics).splitlines() if line.startswith("ration_vault_outage_seconds")]
delay = 0
for node in index:
    cluster.start(node)
first = spend(cluster, ann, "report", DAY_OF_SHARD_0, index[0])
second = cluster.decided_job(ann, "report", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, other[0], rho=0.5)
verdict(
    again[0] in (409, 503) and second[0] == 409,
    f"the same ID for another day gets {again[0]} ({outage})."
    f" Afterwards its requests have paid {charged(first)} and {charged(second)}",
)
