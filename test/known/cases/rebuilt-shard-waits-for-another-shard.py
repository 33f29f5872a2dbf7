"""After `vault rebuild --lost`, a sound shard runs no job for as long as another shard has no majority.

The vault is lost just as a job over both shards is charged, as it will be under steady traffic. Two nodes of
shard 0 then go down. The vault is rebuilt, and a job on shard 1 alone must run. That is promise 5.

Cause: Machine.HasHeeded (internal/ledger/leader/heed.go) ships nothing until every shard of each charge that
may be unshipped replies.

The control has no job under way when the vault is lost.
"""

# known: racy
# known: slow

import time

from lab import CONTROL, Cluster, verdict
from steps import COUNT, healthy, members, problems, visits
from vault_steps import MinIO, attach, run

DAY_OF_SHARD_0, DAY_OF_SHARD_1 = BOTH = "2026-01-14", "2026-01-15"
minio, failing = MinIO(), []
url = minio.proxy(lambda method, path, _: not (failing and method == "PUT" and "groups/2/record" in path))
cluster = Cluster(nodes=6, shards=2)
attach(cluster, url=url)
visits(cluster, *BOTH)
ann = cluster.user("ann")
status = healthy(cluster)
other, home = (members(shard) for shard in status["shards"])
catalog = members(status["catalog"])
print(home, other, catalog)
assert cluster.decided_job(ann, "warm", COUNT, *BOTH, home[0], rho=0.125)[0] == 200
time.sleep(4)
failing.append(True)
if not CONTROL:
    print(cluster.job(ann, "both", COUNT, *BOTH, home[0], wait=1, rho=0.125))
for key in minio.keys():  # noqa: SIM118 - it is no dict
    minio.call("DELETE", key)
failing.clear()
down = sorted(other, key=lambda node: node in catalog)[:2]
for node in down:
    cluster.kill(node)
time.sleep(8)
done = run(cluster, "vault", "rebuild", "--lost")
assert done.returncode == 0 or "is recorded" in done.stderr, done.stderr
began = time.time()
while time.time() - began < 90:
    code, job = cluster.job(ann, "own", COUNT, DAY_OF_SHARD_1, DAY_OF_SHARD_1, home[0], rho=0.125)
    if code == 200:
        break
    time.sleep(1)
verdict(
    code == 200,
    f"after {time.time() - began:.0f} s the job has {code} and the status says: {problems(cluster, home[0])}",
)
