"""Under dpf-n, a job that only its own arrival makes fit is quoted as running now, and gets 429.

Its analyst's queue is full. The control queues nothing.
"""

# known: racy

from lab import CONTROL, Cluster, verdict
from steps import COUNT, DAY, visits

OTHER = "2026-01-02"
cluster = Cluster(nodes=1, shards=64, replicas=1)
cluster.kill(0)
with open(cluster.dir / "config" / "node1" / "node.yaml", "r+") as config:
    kept = [line for line in config if not line.startswith("memory_mib")]
    config.seek(0)
    config.writelines([*kept, "memory_mib: 1024\n"])
    config.truncate()
cluster.start(0)
visits(cluster, DAY, OTHER, unlock="paced")
ann = cluster.user("ann")
long = f"{COUNT} WHERE age NOT IN ({', '.join(str(100000 + n) for n in range(7000))})"
for number in range(0 if CONTROL else 400):
    if cluster.job(ann, f"waiting{number}", long, DAY, DAY, wait=0, rho=0.9)[0] == 429:
        break
cluster.cli("dataset", "policy", "visits", "--policy", "dpf-n", "--parameter", 10)
quote = cluster.http("POST", "/v1/quote", ann, {"sql": COUNT, "from": OTHER, "to": OTHER, "rho": 0.05})[1]
assert quote["runs_now"]
code = cluster.job(ann, "fits", COUNT, OTHER, OTHER, rho=0.05)[0]
verdict(code == 200, f"a job that was quoted as running now gets {code}")
