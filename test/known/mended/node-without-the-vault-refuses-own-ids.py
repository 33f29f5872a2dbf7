"""One node has lost its way to the vault, and a shard that the job does not need has no majority. That node
gives every new job with a self-chosen ID 503, for as long as this lasts, though the vault, the job's shard
and its index are well. It stays ready, so a balancer keeps it. Release 0.6.0 answers those jobs.

Cause: declare in internal/ledger/client/intents.go writes the intent from the node that took the request.
If that fails, every shard counts as found. The job's home, which reaches the vault, is not asked to write
it.

In the control the node keeps its way to the vault.
"""

import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, folder, healthy, members, visits
from vault_steps import MinIO, attach

passes, store = True, MinIO()
store.proxy(lambda *_: passes)
cluster = Cluster(nodes=7, shards=2)
attach(cluster, url=store.url)
visits(cluster, DAY_OF_SHARD_1, DAY_OF_SHARD_0, cap={"rho": 100})
ann = cluster.user("ann")
own, other = (members(shard) for shard in healthy(cluster)["shards"])
lone = own[-1]
file = folder(cluster, lone, "config") / "vault.yaml"
file.write_text(file.read_text().replace(str(PORT + 90), str(PORT + 91)))
time.sleep(5)


def ask(name, node):
    return cluster.decided_job(ann, name, COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_0, node, rho=1, seconds=30)


passes = CONTROL
time.sleep(10)
assert ask("before", lone)[0] == 200
for node in other[:2]:
    cluster.kill(node)
code, reply = ask("here", lone)
elsewhere, ready = ask("elsewhere", own[0])[0], cluster.http("GET", "/readyz", node=lone)[0]
assert elsewhere == 200
verdict(
    code == 200,
    f"the job gets {code} {reply.get('reason')}, and /readyz {ready}. Another node gives {elsewhere}",
)
