# known: large
# known: racy
"""A pool closes its waiting connections while their node hangs. When it wakes, a job can still be charged.

Cause: the node repeats its watch before it cancels (journal/bugs/live-connections-job-is-cancelled.md).

The control closes them before the pause.
"""

import signal
import time
from collections import Counter

import lab
from clients_lab import Postgres
from steps import COUNT, DAY, balance, healthy, visits

c = lab.Cluster()
visits(c, unlock="paced", cap={"rho": 1000})
c.cli("dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", 10000)
status = healthy(c)
leaders = [group["leader"] - 1 for group in (*status["shards"], status["catalog"])]
near, far = leaders[0], next(node for node in range(3) if node not in leaders)
pool = [Postgres(c, "admin", c.admin, far, options="-c ration.rho=2") for _ in range(100)]
for age, connection in enumerate(pool):
    connection.send("Q", f"{COUNT} WHERE visit_date = '{DAY}' AND age > {age}\0".encode())
    connection.read("N")
    time.sleep(0.05)
    if lab.CONTROL:
        connection.close()
time.sleep(1)
c.signal(far, signal.SIGSTOP)
time.sleep(18)
url = c.nodes[near]["url"]
c.cli("dataset", "unlock", "visits", "--from", DAY, "--to", DAY, "--fraction", 1, "--url", url)
time.sleep(11)
for connection in pool:
    connection.close()
time.sleep(1)
c.signal(far, signal.SIGCONT)
time.sleep(15)
states = Counter(job["state"] for job in c.http("GET", "/v1/jobs?limit=1000", node=near)[1]["jobs"])
lab.verdict(
    states == {"cancelled": 100}, f"100 closed queries are {dict(states)}, and spent {balance(c)['spent']}"
)
