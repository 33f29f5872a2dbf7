"""Fetching the job of a PostgreSQL query whose connection has died makes it pay.

A query waits for budget, and its node is killed. The job stays uncharged with the reason
`no_connection`, also once the budget has unlocked. The analyst then looks at it with `ration jobs get ID
--wait 10s`, whose help says "free", and that charges it. This breaks the promise that a query which has
waited pays only if its connection is still open.

The control fetches the job without --wait.
"""

import time

import lab
from clients_lab import Postgres
from clients_pg import DAY, SEX, declare, load, paid, until

cluster = lab.Cluster()
declare(cluster, "clinic", {"visits": {"sex": SEX}}, cap={"rho": 1000}, unlock="paced")
load(cluster, "clinic", "visits", "day,sex", {f"{DAY},F": 100})
ada = cluster.user("ada")
session = Postgres(cluster, "ada", ada, node=2, options="-c ration.rho=900")
session.send("Q", f"SELECT COUNT(*) FROM visits WHERE day = '{DAY}'\0".encode())
session.read("N")
cluster.kill(2)
session.close()
cluster.cli("dataset", "unlock", "clinic", "--from", DAY, "--to", DAY, "--fraction", 1)


def unawaited():
    status, reply = cluster.http("GET", "/v1/jobs", ada)
    return status == 200 and [
        job for job in reply["jobs"] if job.get("reason", {}).get("code") == "no_connection"
    ]


(job,) = until(unawaited, 60)
cluster.cli("jobs", "get", job["id"], *([] if lab.CONTROL else ["--wait", "10s"]), token=ada, check=False)
time.sleep(2)
charges = [job["charged"] for job in paid(cluster, ada)]
lab.verdict(not charges, f"with no connection left, the job paid {charges}")
