"""The security log has no line for a PostgreSQL query that waited, if its connection then closed.

The query became a job, and its analyst was told its price and what is left of the days' budget. The
connection then closes, and the log has only the sign-in. Over HTTP the same request is logged as a read.
This breaks the promise that the log records every read and refusal over both protocols.

The control ends the wait with statement_timeout, before the connection closes.
"""

import contextlib
import time

import lab
from clients_lab import Postgres, Refused
from clients_pg import DAY, SEX, declare, load, until

cluster = lab.Cluster()
declare(cluster, "clinic", {"visits": {"sex": SEX}}, cap={"rho": 1000}, unlock="paced")
load(cluster, "clinic", "visits", "day,sex", {f"{DAY},F": 100})
ada, auditor = cluster.user("ada"), cluster.user("audrey", "auditor")
session = Postgres(
    cluster, "ada", ada, options="-c ration.rho=900" + (" -c statement_timeout=500" * lab.CONTROL)
)
session.send("Q", f"SELECT COUNT(*) AS marker FROM visits WHERE day = '{DAY}'\0".encode())
with contextlib.suppress(Refused):
    session.read("Z" if lab.CONTROL else "N")
assert "waits" in session.notices[0]
session.close()
assert until(lambda: cluster.http("GET", "/v1/jobs", ada)[1]["jobs"][0]["state"] == "cancelled")
time.sleep(2)
lines = [line for line in cluster.cli("audit", "log", token=auditor).stdout.splitlines() if "marker" in line]
lab.verdict(bool(lines), f"the log has {len(lines)} lines with the query")
