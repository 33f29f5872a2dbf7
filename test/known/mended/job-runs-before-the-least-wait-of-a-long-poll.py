"""A request with `?wait=` that ends with 202 gives the reason from its start, so the job runs before its
least wait.

docs/scheduler.md says that a waiting job's queue and least wait "are at most five seconds old", and
docs/promises.md that "No job runs before the least wait that it was told". After a long poll they are as
old as the poll, which may be ten minutes. The reason's code is as old, so it can name a project or an
outage that has ended. Here a job is told to wait for at least another half minute, and runs within seconds,
with no change at all.

Cause: Client.Await (internal/ledger/client/submit.go) returns the job that it was given when its limit
passes, and Service.outcomeBy (internal/server/pipeline/outcome.go) neither asks again nor subtracts the
time.

The control sleeps for as long, and then asks without `wait`.
"""

# known: slow

import time

from lab import CONTROL, Cluster, verdict
from waiting_site import ask, day, fetch, load

cluster = Cluster()
ada = cluster.user("ada")
cluster.create("visits", {"age": {"type": "integer", "min": 0, "max": 110}}, cap={"rho": 1}, unlock="paced")
load(
    cluster, "visits", "patient_id,visit_date,age", [(n + 1, day(0), 30) for n in range(100)], day(0), day(0)
)
cluster.cli(
    "dataset", "policy", "visits", "--policy", "dpf-t", "--parameter", 2, "--day-seconds", 24
)  # a 48th of the cap each second

first = ask(cluster, ada, "count", "SELECT COUNT(*) FROM visits", day(0), day(0), rho=0.7, wait=0)
if first["state"] != "waiting":
    raise RuntimeError(first)
if CONTROL:
    time.sleep(25)
told = fetch(cluster, ada, "count", wait=0 if CONTROL else 25)
told_at, least = time.time(), told["reason"].get("wait_seconds", 0)
if fetch(cluster, ada, "count", wait=60)["state"] != "answered":
    raise RuntimeError("the job did not run")
took = time.time() - told_at
verdict(
    took >= least - 6, f"the job was told to wait for at least {least} s more, and ran after {took:.0f} s"
)
