"""Release 0.6.0 lost digits in arithmetic on totals with no noise, and gave -1232 for an expression whose
value is 1. After the upgrade a new job got that answer again, free, whatever it offered. It must not, but a
retry keeps its bytes, and the total itself stays free.

The control asks first after the upgrade.
"""

# known: needs 0.6.0
# known: slow

import json

from lab import CONTROL, Cluster, verdict
from upgrade_site import PREVIOUS
from waiting_site import ask, day, load, until

DAY = day(0)
TOTAL = "SELECT SUM(a) FROM t"
ONE = "SELECT s * s * s - (s - 1) * (s + 1) * s - s + 1 FROM t".replace("s", "SUM(a)::numeric")
cluster = Cluster(nodes=1, replicas=1, binary=PREVIOUS)
cluster.create("t", {"a": {"type": "integer", "min": 0, "max": 50}})
load(cluster, "t", "patient_id,visit_date,a", [(n, DAY, 49) for n in range(1, 100002)], DAY, DAY)
ada = cluster.user("ada")


def run(name: str, sql: str, rho: float = 200000) -> tuple[object, bool]:
    job = ask(cluster, ada, name, sql, DAY, DAY, rho=rho)
    return job["rows"][0][0], job.get("reused", False)


first = None if CONTROL else run("first", ONE)
run("total", TOTAL, 100000)
cluster.up.terminate()
cluster.up.wait()
cluster = Cluster(nodes=1, replicas=1)
assert until(
    lambda: json.loads(cluster.cli("status", "--json", check=False).stdout or "{}").get("release", 0) >= 7,
    120,
)
retry = None if CONTROL else run("first", ONE)
got = [run("again", ONE)[0], run("cheap", ONE, 1), run("total-again", TOTAL, 100000)]
verdict(
    retry == first and got == [1, (1, True), (4900049, True)],
    f"0.6.0 gave {first}, its retry {retry}, and new jobs {got}",
)
