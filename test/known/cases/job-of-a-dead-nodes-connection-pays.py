"""A PostgreSQL query waits for budget, and its node dies. The job is later charged, for nobody.

Cause: only a connection's own node cancels its job (journal/bugs/closed-connection-leaves-its-job.md).

In the control the query times out before the node dies.
"""

import threading
from contextlib import suppress

import lab
from clients_lab import Postgres
from steps import DAY, balance, until

cluster = lab.Cluster(nodes=1, replicas=1)
cluster.create("visits", {"site": {"type": "category", "values": ["A"]}}, cap={"rho": 1}, unlock="paced")
cluster.cli("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", 1000)
file = lab.write("visits.csv", f"patient_id,visit_date,site\n1,{DAY},A\n")
cluster.cli("load", "visits", file, "--from", DAY, "--to", DAY)
connection = Postgres(cluster, "admin", cluster.admin)
connection.query(f"SET ration.rho = 0.05; SET statement_timeout = {1000 if lab.CONTROL else 0}")


def ask():
    with suppress(Exception):
        connection.query(f"SELECT COUNT(*) FROM visits WHERE visit_date = '{DAY}'")


threading.Thread(target=ask, daemon=True).start()
assert until(lambda: ("cancelled" if lab.CONTROL else "waiting") in str(cluster.cli("jobs")))
cluster.kill(0)
cluster.start(0)
cluster.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", 1)
spent = until(lambda: balance(cluster, DAY)["spent"], 5 if lab.CONTROL else 300)
lab.verdict(not spent, f"with its connection gone, the query has spent {spent}")
