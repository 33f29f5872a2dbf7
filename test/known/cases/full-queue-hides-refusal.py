"""At a full queue, a job that can never fit gets 429, which says to retry, in place of 422.

The control queues nothing.
"""

# known: racy

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, until, visits

cluster = Cluster(nodes=1, shards=64, replicas=1)
cluster.kill(0)
with open(cluster.dir / "config" / "node1" / "node.yaml", "r+") as config:
    kept = [line for line in config if not line.startswith("memory_mib")]
    config.seek(0)
    config.writelines([*kept, "memory_mib: 1024\n"])
    config.truncate()
cluster.start(0)
visits(cluster, unlock="paced")
ann = cluster.user("ann")
assert until(lambda: cluster.job(ann, "paid", COUNT, DAY, DAY, rho=0.01)[0] == 200)
long = f"{COUNT} WHERE age NOT IN ({', '.join(str(100000 + n) for n in range(7000))})"
for number in range(0 if CONTROL else 400):
    if cluster.job(ann, f"waiting{number}", long, DAY, DAY, wait=0, rho=0.9)[0] == 429:
        break
code = cluster.job(ann, "never", COUNT, DAY, DAY, rho=0.995)[0]
verdict(code == 422, f"a job that costs more than is left gets {code}")
