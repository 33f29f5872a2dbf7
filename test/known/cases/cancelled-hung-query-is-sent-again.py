# known: slow
# known: racy
"""A hung PostgreSQL query that its analyst cancels by ID is sent again and charged.

The analyst is told "Nothing was charged", and the query then pays.

Trigger: the connection's node is paused past the job's turn.
The analyst cancels the job through another node. The node wakes.

Cause: the job has already ended as Unawaited, so the DELETE changes nothing.
The session then submits the next ID.

The control cancels before the turn.
"""

import signal
import threading
import time
from contextlib import suppress

import lab
from clients_lab import Postgres, Refused
from steps import DAY, balance, until

c = lab.Cluster(nodes=3, replicas=3)
c.create("visits", {"site": {"type": "category", "values": ["A"]}}, cap={"rho": 1}, unlock="paced")
c.cli("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", 1000)
c.cli(
    "load",
    "visits",
    lab.write("v.csv", f"patient_id,visit_date,site\n1,{DAY},A\n"),
    "--from",
    DAY,
    "--to",
    DAY,
)
connection = Postgres(c, "admin", c.admin, node=1)
connection.query("SET ration.rho = 0.05")
ended = threading.Event()


def ask():
    with suppress(Refused):
        connection.query(f"SELECT COUNT(*) FROM visits WHERE visit_date = '{DAY}'")
    ended.set()


threading.Thread(target=ask, daemon=True).start()
assert until(lambda: "waiting" in str(c.cli("jobs")))
path = "/v1/jobs/" + c.http("GET", "/v1/jobs")[1]["jobs"][0]["id"]
c.signal(1, signal.SIGSTOP)
time.sleep(20)
if lab.CONTROL:
    c.http("DELETE", path)
c.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", 1)
assert until(lambda: "cancelled" in str(c.http("GET", "/v1/jobs")[1]))
assert c.http("DELETE", path)[1]["state"] == "cancelled"
c.signal(1, signal.SIGCONT)
assert until(ended.is_set)
spent = balance(c)["spent"]
lab.verdict(not spent, f"after a confirmed cancellation, the query has spent {spent}")
