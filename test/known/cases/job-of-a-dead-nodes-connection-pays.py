# known: racy
"""A PostgreSQL query waits for budget, and its node dies just before its turn. It is still charged.

Cause: its home trusts a node's watch for 15 seconds (journal/bugs/closed-connection-leaves-its-job.md).

In the control the turn comes after those.
"""

import threading
import time
from contextlib import suppress

import lab
from clients_lab import Postgres
from steps import DAY, balance, healthy, members, until

cluster = lab.Cluster(nodes=3, replicas=3)
cluster.create("visits", {"site": {"type": "category", "values": ["A"]}}, cap={"rho": 1}, unlock="paced")
cluster.cli("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", 1000)
file = lab.write("visits.csv", f"patient_id,visit_date,site\n1,{DAY},A\n")
cluster.cli("load", "visits", file, "--from", DAY, "--to", DAY)
leader, near, _ = members(healthy(cluster)["shards"][0])
connection = Postgres(cluster, "admin", cluster.admin, node=near)
connection.query("SET ration.rho = 0.05")


def ask():
    with suppress(Exception):
        connection.query(f"SELECT COUNT(*) FROM visits WHERE visit_date = '{DAY}'")


threading.Thread(target=ask, daemon=True).start()
assert until(lambda: "waiting" in str(cluster.cli("jobs")))
time.sleep(0.5)
cluster.kill(near)
time.sleep(20 if lab.CONTROL else 0)
cluster.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", 1)
spent = until(lambda: balance(cluster, DAY, node=leader)["spent"], 10)
lab.verdict(not spent, f"with its connection gone, the query has spent {spent}")
