"""One node's way to the vault goes silent, and a shard that the job does not need has no majority. That node
gave every new self-chosen ID 503. In the control its way refuses at once.
"""

# known: slow

import time

from lab import CONTROL, PORT, Cluster, verdict
from steps import COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_1, folder, healthy, members, visits
from vault_steps import MinIO, attach

passes, store = True, MinIO()
store.proxy(lambda *_: passes or time.sleep(0 if CONTROL else 600))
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
    return cluster.decided_job(ann, name, COUNT, DAY_OF_SHARD_0, DAY_OF_SHARD_0, node, 30, rho=1, seconds=60)


passes = False
time.sleep(12)
assert ask("before", lone)[0] == 200
for node in other[:2]:
    cluster.kill(node)
time.sleep(5)
began = time.time()
code, reply = ask("here", lone)
took = time.time() - began
elsewhere, ready = ask("elsewhere", own[0])[0], cluster.http("GET", "/readyz", node=lone)[0]
assert elsewhere == 200
verdict(
    code == 200,
    f"after {took:.0f} s the job gets {code} {reply and reply.get('reason')}, and /readyz {ready}."
    f" Another node gives {elsewhere}",
)
